# A switchover stopped a replica that was connecting

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** One of a stock replica's opening queries got 1290. It then waited for `START SLAVE`, and no alert fired.

**Cause.** The binlog server passed the primary's errors on. A replica tries again only after a few, such as 1040.

**Fix.** A session that has asked for the time in a replica's words gets 1040 in place of 1047, 1205, 1213, 1290 and 1317.

**Cost.** None is known.

**Tests.** `tests/fixed-bugs/switchover-stops-a-binlog-replica.py`, which is played on request.
