# The printed position opened the closed server

**Found by.** An independent test of moving in.

**Problem.** An operator who set `gtid_slave_pos` to what the cut-over had printed got new accounts unlocked on the old server.

**Cause.** The message left out the reserved GTID by which the cluster knows a closed server.

**Fix.** It prints the variable as the server has it, and the manual says to leave that alone.

**Cost.** None. An operator who removes the reserved GTID by hand still removes the guard.

**Tests.** `tests/fixed-bugs/printed-position-opens-the-closed-server.py`.
