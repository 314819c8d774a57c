# A flush of the statistics hid an unlogged write from the cut-over

**Found by.** It was a known issue.

**Problem.** The cut-over succeeded, and the cluster lacked the row.

**Cause.** [The watch](cut-over-misses-an-unlogged-write.md) saw no writes before, and none after the flush.

**Fix.** It begins with an empty `DELETE` of its own. If that count is gone, everything is compared again.

My first try sent the `DELETE` in the session's first request after `userstat` was turned on, and the script still failed. The request with which an account enters the statistics is not counted.
A count of reads would not do, since it can climb back. `Com_flush` would doubt every rotation of a log.

**Cost.** A privileged user can still hide a write on purpose, by turning `userstat` off and on between two looks.

**Tests.** `tests/fixed-bugs/cut-over-misses-a-flushed-write.py`.
