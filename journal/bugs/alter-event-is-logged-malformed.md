# A mended `ALTER EVENT` was malformed, and stopped all writes

**Found by** an independent test of the fixes of events, which had brought it in. No release had it.

**Problem.** Both replicas stopped at an `ALTER EVENT` with a new schedule, if anything followed it in its request. So they did at one that a stored program ran inside `/*!50106 ... */`.

**Cause.** The primary rewrites that statement's text. It put the event's status after the closing semicolon, and it kept the end of a comment without its start.

**Fix.** The search for the status ends at the first semicolon, and a comment that is open is opened again.

**Cost.** None.

**Tests.** `alter-event-amid-a-request-stops-all-writes.py` and `alter-event-in-a-versioned-comment-stops-all-writes.py` in tests/fixed-bugs.
