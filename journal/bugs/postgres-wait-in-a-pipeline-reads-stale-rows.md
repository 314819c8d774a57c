# On PostgreSQL the statement after `synod_wait` read stale rows

**Found by** an independent test of what SQL sessions see, and by a check of clients' records.

**How it showed.** With a default level above `READ COMMITTED`, a pipeline or a function waited for a position, and then read from the snapshot that it had taken before.

**Cause.** The wait was refused only in a transaction block, and these have none.

**Fix.** The wait cannot know whether another statement will follow, so refusing it would break the documented use. If its snapshot has the position, it gives the snapshot's. Otherwise it waits, and any later query of that transaction gets 0A000.

**Cost.** Such a pipeline fails whenever its replica lags.

**Tests.** [The script](../../tests/fixed-bugs/postgres-wait-in-a-pipeline-reads-stale-rows.py), and [a second](../../tests/fixed-bugs/postgres-pipelined-read-is-below-its-minimum.py).
