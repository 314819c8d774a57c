# A position that came through a view lay below its rows

**How it showed.** On MariaDB, a lone statement that reached `synod_position()` through a view could get a position below its rows: 94 of 8,826 did, beside a writer. Who found it was not recorded.

**Cause.** Only a transaction, or a `SELECT` whose text named the function, took its snapshot between two commits. A view, a stored function or a prepared statement hides the name.
And a locking read, as in a `SET`, has no snapshot, and gets a commit's rows a moment before the member has its position.

**Fix.** Every snapshot of a client's is taken between two commits, since a stored function can ask after it has been taken. In a function's `SELECT`, the call takes the snapshot that the statement is about to take.
Without a snapshot, the call waits for the commit that is under way. If that is stuck for a second, it gives the position before it.

**Test.** `mariadb::reads::freshness::a_lone_statement_gets_the_position_of_its_rows_however_it_reaches_the_function`.

**Cost.** Every lone read now waits for the commit that is under way, for a second at most, and the next commit waits for that read's snapshot. With all fixes together, 32 sessions beside 8 that updated
made [70,387 lone reads in 8 s](../measurements.md#the-cost-of-the-fixes-since-da5c29de), against 214,969 at da5c29de: 67% fewer. The updates fell from 37,307 to 15,024, by 60%. These are medians of three runs.
This fix is the likely cause, but was not measured alone.

**Attack.** Beside a commit of 60,000 rows with a `FULLTEXT` index, the slowest lone read took 1.0 s on each member, and none failed. Without a majority and with a write pending, local reads did not wait,
until the primary closed its sessions as it stepped down.
