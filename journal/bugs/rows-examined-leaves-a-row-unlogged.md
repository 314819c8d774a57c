# `ROWS EXAMINED` left a row that the server had not logged

**How it showed.** In the fuzzer's seeds 47000 and 50047, a transaction with an `INSERT IGNORE ... SELECT ... LIMIT ROWS EXAMINED` got 1213, since "the server was about to commit it without the log".
With other rows in the transaction, the message was that the server and InnoDB had counted different rows. Nothing was committed in either case. The SQL fuzzer found it.

**Cause.** Below `REPEATABLE READ`, the server checks a hashed key or one `WITHOUT OVERLAPS` after InnoDB has written the row, and logs the row only after that. The check's reads count
as examined rows. If the limit ends the check, the statement says OK, and the row is neither logged nor undone. This is inferred from experiments: with each limit from 1 to 25, on six kinds of table,
five kinds of statement and two isolation levels, only those two kinds of key showed it, and only at `READ COMMITTED`. It needs neither `IGNORE` nor a second session. The seeds were not replayed.

**Fix.** If the server begins to search a table whose row it has just written, below `REPEATABLE READ`, a statement with `ROWS EXAMINED` gets 1235 and is undone (`examined.rs`). The check of the write set stays
behind that, for a spelling that hides the words.

**Attack.** The fuzzer's seed 60041 met the same symptom at `READ COMMITTED`, after such an `INSERT` into a table whose primary key is `WITHOUT OVERLAPS`. That statement on such a table now gets 1235. The seed was not replayed.
Versioned comments, procedures, prepared statements, views, triggers, functions, `KILL QUERY` and `max_statement_time` left no row unlogged.

**Test.** `mariadb::commit::write_sets::a_limit_on_examined_rows_leaves_no_row_unlogged`.

**Cost.** Such a statement is refused even if its limit is never reached. Each search by an index reads one more thread-local value. Speed was not measured.

**The refusal that remains.** A commit after a swallowed duplicate under a key `WITHOUT OVERLAPS` now names that cause. A tester of that change found that it also did so for an ordinary duplicate in a
statement's second row, on a table with a hashed key, if the commit was refused for another reason. Only a duplicate that comes after InnoDB has taken the row counts now. The test is
`mariadb::commit::write_sets::a_refusal_blames_no_overlap_for_a_duplicate_under_another_key`.
