# A force trimmed the log that it had called safe

**Found by** an independent test of the log.

**Problem.** `member force --give-up-rows` planned to make the rows anew from the log. The log's files were deleted just as the store set its rows aside, and nothing could be served again.

**Cause.** The store reported its flushed position as soon as it had attached, and only then checked its rows against the force. The new leader allowed trimming in between.

**Fix.** A store [reports nothing flushed until its rows are vetted](removal-takes-the-last-good-copy.md). Asking the epoch table is not enough: a store that attached before the force would have passed. So rows that are ahead of their own log node do not count either.

**Cost.** None beyond that fix's.

**Test.** `tests/fixed-bugs/force-trims-the-log-that-it-called-safe.py`.
