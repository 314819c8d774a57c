# A void truncation emptied one member

A primary was killed at the end of a `TRUNCATE`. The next primary made that void, and two members kept the table's rows. The first came back with an empty table, and served it.
A `TRUNCATE` changes no definition, so its recovery took it for not run. That did no harm as long as every logged change was run again. Who found it was not recorded.

The footprint of a `TRUNCATE` now has the highest ID of InnoDB's tables. If there is a higher one after the recovery, the change is whole. That holds for rows that are taken back, too.

The test is `mariadb::schema::last_copy::a_recovery_tells_that_a_truncation_has_taken_effect`. It costs one query before each `TRUNCATE`, and one more start of the server after a crash in one.
The marker has one more word, which earlier builds pass over.

**The attack.** Another session's trial of a `CREATE OR REPLACE` makes tables too. A crash with one of those beside a `TRUNCATE` that had not run made that count as whole, so the primary alone kept
the rows. A trial's tables no longer count (`a_recovery_takes_no_trials_table_for_a_truncated_one`).
