# A repeated handover from PostgreSQL lost the commits in between

- **Found by** an independent test of moving a database in.
- **How it showed.** Step 3 was undone while two members were down, and later repeated. The cluster was healthy, and began at the first point.
- **Cause.** Each member settled its own LSN, even without a majority, and nothing kept the old server from going on.
- **Fix.** `synod cut-over` closes the old server only when a majority is ready, and a closed server acknowledges nothing. [The decision](../postgres-cut-over.md) has the options.
- **Cost.** One more command.
- **Test.** `tests/fixed-bugs/second-handover-loses-commits.py` shows it. `postgres-cut-over-leaves-one-writer.py` tries more shapes.
