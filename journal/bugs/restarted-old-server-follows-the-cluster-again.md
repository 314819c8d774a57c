# A restart made the reopened server follow the cluster again

**Found by.** An independent test of the operator's tools.

**Problem.** An event had gone on in the abandoned cluster, and its rows turned a balance of 600 back into 100.

**Cause.** The steps had only `STOP SLAVE`, which a restart undoes.

**Fix.** The reopening script stops and resets replication. It also changes the server's reserved GTID to one that the binlog server refuses, which covers a named connection. The steps now stop the cluster.

**Cost.** To move in again, adopt a new backup.

**Tests.** `tests/fixed-bugs/restarted-old-server-follows-the-cluster-again.py`, and `account-changes-open-the-closed-server.py` beside it.
