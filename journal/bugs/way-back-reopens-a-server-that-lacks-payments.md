# Partly open: the way back reopens a server whose replication had failed

**Found by** an independent test of the operator's tools.

**Problem.** The old MariaDB followed the cluster, and its replication stopped at an error. `reopen-old-server.sql` erased that error and the relay log, and let the applications in without the later payments.

**Cause.** The script ended replication without a look at it.

**Fix.** It first waits until the relay log is applied, and fails if only one of replication's two threads runs. SQL cannot read `SHOW SLAVE STATUS`, so it goes by the process list.
Starting replication again, to see whether it fails, would not do: with GTIDs a start after a full stop discards the relay log.

**Cost.** None for a server that has caught up. The script runs after the cluster has stopped, so it cannot know of commits that the server never received. Letting it catch up is still the operator's step.

**Still open.** After `STOP SLAVE` both threads are gone, and the check passes. The replication tables of `performance_schema` were empty there, and `LOAD_FILE` of `master.info` gave `NULL`.
Left to try: have the script demand the cluster's last position, which is a new step for the operator.

**Tests.** `tests/fixed-bugs/way-back-passes-a-failed-replication.py`, and the script of this name in tests/known-bugs.
