# A filtered binlog replica passed over `ALTER SEQUENCE`

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** With `replicate_wild_do_table`, a sequence stood at 2 on the replica and at 5000 in the cluster.

**Cause.** A stock replica does not count that statement as a change of a table, so no such filter lets it through.

**Fix.** The change's result has the sequence's new row, and readers get that as the result's transaction. It is in the result's message, which the last release only shows, so the format level stays. At first the replica took only the next value from it. The GTID must be flagged as a schema change's.
A block around the statement would get past the filter, also for a database that the replica leaves out.

**Cost.** The last release's `synod tail` prints the row as digits in that message. A result that a recovery from a crash has written may lack the row. The sequence's next step then brings it.

**Tests.** `tests/fixed-bugs/filtered-binlog-replica-skips-alter-sequence.py`, and `binlog-replica-follows-functions-and-sequences.py` beside it.
