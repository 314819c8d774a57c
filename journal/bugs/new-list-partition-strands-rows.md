# A new LIST partition strands rows in the DEFAULT one

**Found by** an independent test of schema changes.

**Problem.** Searches missed the rows of the new values. An update of one by a scan stopped both replicas, and so all writes.

**Cause.** The server sorts only the rows of the partitions that it reorganizes. A replica looks for a row where its value belongs.

**Fix.** `ADD PARTITION`, `CONVERT TABLE ... TO PARTITION` and a `REORGANIZE` that leaves the `DEFAULT` partition out are refused unless that is empty. This is judged at the change's place in the log, so no commit can come between.

**Cost.** They are refused even if none of those rows has one of the new values. Rows that are stranded already stay so until the `DEFAULT` partition is reorganized together with theirs.

**Tests.** `tests/fixed-bugs/new-list-partition-strands-rows.py`.
