# The way back reopened a server whose replication had failed

**Found by** an independent test of the operator's tools.

**Problem.** The old MariaDB followed the cluster, and its replication stopped at an error. `reopen-old-server.sql` erased that error and the relay log, and let the applications in without the later payments.

**Cause.** The script ended replication without a look at it.

**Fix.** It first waits until the relay log is applied, and fails if only one of replication's two threads runs. SQL cannot read `SHOW SLAVE STATUS`, so it goes by the process list. That missed a failure before a `STOP SLAVE`.
So if no thread runs, it compares the places in `master.info` and `relay-log.info`, and refuses if they differ or cannot be read. It also refuses while replication has not reached the cluster since its start, since a start discards the relay log and the error.
The client's `source` goes on after an error, so each later statement does nothing unless that check has passed.

**Tried.** `LOAD_FILE` gives `NULL` for those files, but `LOAD DATA` reads them. The replication tables of `performance_schema` were empty. Starting replication again, to see whether it fails, would discard what may be the last copy of the payments.

**Cost.** None for a server that has caught up and whose replication still runs. The script runs after the cluster has stopped, so it cannot know of commits that the server never received, or has discarded at a start before a further `STOP SLAVE`. Letting it catch up is still the operator's step. A script that an earlier release wrote stays as it is.

**Tests.** `tests/fixed-bugs/way-back-passes-a-failed-replication.py`, `way-back-goes-on-after-its-refusal.py`, and the script of this name. Its case `started` passed before that last refusal was written, so no test shows a need for it.

## An independent test of the fix

After `STOP SLAVE`, `START SLAVE` and `STOP SLAVE` with the cluster down, the relay log is discarded and both files name the same place, so the script passes. That was [fixed later](way-back-passes-a-retried-replication.md).
Refusing stopped replication whose place in the relay log is 4 passed that script. But it also refused a server that had caught up and was then restarted, in `account-changes-open-the-closed-server.py`, and was taken out.

The earlier scripts made replication fail by a function that is not `DETERMINISTIC`, which no longer stops it. They now use a stray file, and wait for the error.
