# A log node's restart stranded a binlog reader

**Found by.** An independent test of earlier leads, at 97bbc832.

**Problem.** The one log node that had a reader's place was down for 8 s, and the reader got the final error 1236.

**Cause.** A log node calls a place trimmed after 3 s if a majority lacks it. That suits a store, which can be rebuilt.

**Fix.** The binlog server then asks every log node. Unless all answer and have trimmed the place, the reader gets 1040, and a replica tries again.

**Cost.** A reader that is truly too late gets 1040, and no alert, until a dead member is back or removed.

**Tests.** `tests/fixed-bugs/restart-strands-a-binlog-reader.py`.
