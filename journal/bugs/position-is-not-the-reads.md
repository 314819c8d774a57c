# A read's position was not its own

**How it showed.** On MariaDB, `SELECT synod_position(), n FROM t` gave a position beyond its rows, if a commit had come since its snapshot. Only a call before the read was true, and only as a lower bound.
Who found it was not recorded.

**Cause.** The function gave the member's position, and nothing knew that of a snapshot.

**Fix.** Each snapshot notes the position at which it is taken, and the function gives that until the snapshot ends. A `SELECT` whose text names the function takes its snapshot
between two commits, so its position is exact. Any other lone statement may overlap one commit, which on a replica can hold several transactions, so its position is a lower bound.

**Test.** `mariadb::reads::freshness::a_read_reports_the_position_of_its_own_snapshot`.

**Cost.** Such a `SELECT` waits for the commit that is under way, and the next commit waits for it. Each commit takes one more mutex twice.
Within a transaction that has read, the function no longer follows the member: `synod_wait(0, 0)` does.

**Attack.** In 20,946 reads beside three writers, over isolation levels, locks, resets and prepared statements, no position went back within a session or lay beyond its rows.

Three lay below their rows, where [an earlier statement had taken the snapshot](position-is-below-an-earlier-snapshot.md).

With all fixes together, [short reading transactions beside updates](../measurements.md) are 27% slower than at da5c29de, and those updates 35%. This fix is the likely cause, but was not measured alone.
