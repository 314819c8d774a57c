# A cut-over opened a cluster that had come to differ

**Found by.** An independent test of the operator's tools.

**Problem.** A table differed after it had been compared: by a swap of temporary tables, by a killed `ALTER` of two phases, or by a failed statement in a bulk load.

**Cause.** A table was read again only if its version changed on the old server. In the third case that server's own binlog keeps rows which InnoDB has undone.

**Fix.** The comparison keeps both sides' versions. Following stops at a `RENAME` that has used a temporary table, and [passes over an unfinished `ALTER`](follow-runs-a-two-phase-alter-twice.md).
The mark counts batches that insert with both checks off, whichever follower sends them. One during the comparison has everything compared again while writes are stopped.

**Cost.** Each member has its own IDs for tables, so a failover starts the comparison over. A database of over a million rows cannot be cut over during such a load.

**Tests.** `tests/fixed-bugs/cut-over-opens-a-cluster-that-differs.py`.
