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

A privileged user can still hide a write on purpose, by flushing the counts.

## Sessions that are older than the watch

That rule went by the privileges in the tables, and four writes got past it on real processes. Each cut-over succeeded, and the cluster lacked the row.

- A session had logged in with `SUPER`, which was then revoked, as the manual advises. It keeps the privilege, and the server does not show that.
- An account wrote, and then revoked its own privilege before the next look.
- An XA transaction was prepared without the binlog before the watch, and committed during it. `XA COMMIT` counts as no write.
- A procedure with its definer's rights called one with its invoker's, and only the second named `sql_log_bin`.

| Option | |
|---|---|
| Count writes, and not writers: hold `Handler_write` or `ROWS_CHANGED` against the binlog's rows | By reading, work that is rolled back counts too. One deadlock would put the largest table in doubt. Not built |
| Doubt every account that has a session older than the watch | That is every application with a pool, so every large cut-over would be refused |
| End only the sessions of unprivileged accounts | It keeps both checks for busy sessions, of which one reads `innodb_trx`, which may be stale |
| **End every session as the watch begins** | Chosen. Both checks go, and their exception for the cut-over's own account |

A prepared XA transaction outlives its session, so it is a doubt. A proxy counts as privileged, and a name that was privileged at one look stays so.

My first fix doubted any program that names `sql_log_bin`. Somebody else then lost a write through a privileged definer's `EXECUTE IMMEDIATE`, to which an ordinary user gave the `SET`.
So the doubt now goes by the definer: a privileged one's program may not name the variable, run dynamic SQL, or call anything while some program does either.

**Cost.** A large database needs other definers for such programs. Applications lose their connections twice, and once for nothing if the rows then differ. Definitions and accounts are compared before that.

**The cut-over's own account** could write once a restart had cleared `read_only` and `tx_read_only`. It cannot be locked, since it reopens the server. The closing now takes its rights to write, and gives it `UPDATE` and `DELETE` on `mysql`.
For that to be all, it may have no other grant. What is granted to `PUBLIC` stays, and is a known issue.

**A killed cut-over left `userstat` on,** and the next one took that for the server's own setting. A file in the cluster's folder now says that it was off.

**Tests.** `a_session_that_has_outlived_...`, `a_write_that_is_hidden_...`, and the ends of `every_payment_moves_once_...` and `what_cannot_be_followed_...`. Each failed on the build before.
The second stops at its first case there, so a script showed the other two on that build, beside four paying clients. It also cut over and reopened with an account like a new server's root, and no acknowledged payment was missing.

## A column that is dropped and added again

An instant `DROP` and `ADD` keeps the table's ID and can keep its definition, so the table was not read again, though each side had filled the column for itself.
A table's version now includes the time of its definition's file. That has whole seconds, so a table that was defined just before it was read is read again after any schema change.

**Tests.** `following::a_write_that_bypasses_the_binlog_...` and `a_column_that_is_dropped_and_added_...`. Without the fixes both cut-overs succeeded.
