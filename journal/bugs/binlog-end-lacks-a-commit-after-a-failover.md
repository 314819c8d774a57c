# In a failover the binlog ended before acknowledged commits

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** For 2.6 s after a crash of the primary, the binlog address named an earlier end than before it.

**Cause.** The binlog server logged in to a successor that was still applying, and read its position without a majority. It did so since a replica gives up at the error of a strong read.

**Fix.** It waits for a greeting that is the primary's, as the router does. The position is a strong read, which also covers a deposed primary. A replica [gets 1040](switchover-stops-a-binlog-replica.md) if that fails.

**Cost.** A login at the binlog address waits for the successor, and gets 1040 after 5 s. A question takes a round to a majority in place of a trip to the primary.

**Tests.** `tests/fixed-bugs/binlog-end-lacks-a-commit-after-a-failover.py`.
