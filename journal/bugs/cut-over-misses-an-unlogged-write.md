# A cut-over missed a write that bypassed the binlog

**Problem.** A session with `sql_log_bin = 0` wrote a row that had been compared already. The cut-over succeeded, and the cluster lacked the row. It was found by reading.

**Cause.** The comparison assumes that both sides apply the same changes after it has passed a row.

| Option | |
|---|---|
| Compare all tables with a new `UPDATE_TIME` while writes are stopped | The large tables are the busy ones, so this would nearly always refuse |
| Hold InnoDB's count of commits, or each table's `ROWS_CHANGED`, against the binlog | By reading, both also count work that was rolled back, and the closing itself rolls some back. Not built |
| **Count the writes of the accounts that could bypass the binlog** | Chosen. An application rarely needs `SUPER` or `BINLOG ADMIN` |

**Fix.** The cut-over turns `userstat` on while it runs. If such an account has written anything, everything is compared again after the closing, within the same 4 s.
So it is after a restart, if such an account was busy at the start, or if a program with its definer's rights names `sql_log_bin`. With over a million rows it refuses without stopping writes, and says why.

**Cost.** A large database cannot be cut over while its application has one of those privileges. What `userstat` costs the old server was not measured.

**Still open.** A session keeps a privilege that was revoked after its login, and the server does not show that. A privileged user can also hide a write on purpose, by flushing the counts.

## A column that is dropped and added again

An instant `DROP` and `ADD` keeps the table's ID and can keep its definition, so the table was not read again, though each side had filled the column for itself.
A table's version now includes the time of its definition's file. That has whole seconds, so a table that was defined just before it was read is read again after any schema change.

**Tests.** `following::a_write_that_bypasses_the_binlog_...` and `a_column_that_is_dropped_and_added_...`. Without the fixes both cut-overs succeeded.
