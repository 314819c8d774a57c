# A login beside a grant wrote to the closed server

**Found by.** An independent test of moving in.

**Problem.** A privileged client wrote to the old server just as its account arrived from the cluster.

**Cause.** A session copies `tx_read_only` as it connects. This one connected before that was turned on, and sent its password before the account was locked.

**Fix.** The first procedure turns the setting on, and then waits for the logins that are under way. It ends those that take over a second. The reopening script already did so, and the two share that statement.

**Cost.** A stalled login holds a statement about accounts up for about a second.

**Tests.** `tests/fixed-bugs/login-beside-a-grant-writes-to-the-closed-server.py`.
