# A FULLTEXT index that was added again hid rows

**How it showed.** A table lost its last such index, the member restarted, and the table got new rows and an index again. `MATCH` found 6 of 21. Who found it was not recorded.

**Cause.** InnoDB keeps the rows' numbers and the list of deleted ones. Without an index no statement reads that list, so [the counter](fulltext-hides-rows-after-a-crash.md) was not raised above it.

**Fix.** A table's only such index now comes with a new table, whose list is empty. Each member adds `FORCE` to what InnoDB is asked, and keeps it only if InnoDB answers that it will rebuild in place.
The server gets InnoDB's first answer, so a statement with `ALGORITHM=NOCOPY` succeeds on members of both builds.

**Test.** `mariadb::apply::fulltext::a_table_that_gets_an_index_again_after_a_start_hides_no_row`. By hand, twelve kinds of table and statement ended alike on this build and on da5c29de, with either as the primary.

**Cost.** That statement now copies the rows, as the first did, even with `NOCOPY`. It was not measured.

**A sibling,** which the author of that fix found: InnoDB does not rebuild in place if the statement also adds or drops a virtual column, as two of fifteen kinds showed, and so rows were hidden still.
A copy would do, but it fails under `ALGORITHM=INPLACE`, and so would stop a replica whose primary has an earlier build. So the primary now refuses that statement with 1235, before it changes anything.
It costs a second statement, or `ALGORITHM=COPY`, and only in a table that has lost its last such index. A replica still runs what an earlier build has let pass. The same test has both spellings.

**An attack** gave 75 tables a first or a later index, after one replica had restarted. They were parents, children, compressed, or had virtual columns or spatial indexes, and the statements had `ALGORITHM` and `LOCK` clauses, renamed, or failed.
All members found every row. With 250,000 rows the time limit undid the statement, and a kill of the primary during it or of a replica just after it did no harm.
