# Open: the way back reopens a server that lacks payments

**Found by** an independent test of the operator's tools.

**Problem.** The old MariaDB's replication has failed. `reopen-old-server.sql` erases the error and the relay log, and lets the applications in.

**Cause.** It runs `RESET SLAVE ALL` without a look.

**Left to try.** No fix has been built. A script cannot read `SHOW SLAVE STATUS`. It could demand an SQL thread in the process list that has read all of its relay log, but a server that never followed then needs another way out.

**Test.** The script of this name in `tests/known-bugs`.
