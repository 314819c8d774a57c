# A procedure's ALTER EVENT stops all writes

**Found by** the SQL fuzzer, with seed 2000002, in its first run with events.

**Problem.** Replicas got `ALTER DEFINER=...` with no statement after it, and stopped with 1064.

**Cause.** The server words the logged statement from pointers into the parser's buffer. A stored program outlives that buffer.

**Fix.** The provider takes the rest from the program's own text. A refusal would have hit procedures that only enable or disable an event. The server still reads the freed memory.

**Cost.** None.

**Tests.** The case `stored` of `tests/fixed-bugs/events-keep-members-alike.py`.
