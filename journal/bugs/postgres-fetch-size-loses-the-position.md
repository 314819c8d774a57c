# With a fetch size, `synod_position()` got 40001

**Found by** an independent test of the fix that brought it in.

**Problem.** A `SELECT` at `READ COMMITTED` did not take another snapshot, as it should on a busy primary.

**Cause.** The client's portal was told from a function's by having no name. A fetch size gives it one.

**Fix.** It is told by having the text that the client sent.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-fetch-size-loses-the-position.py`.
