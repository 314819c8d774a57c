# With `idle_session_timeout`, a PostgreSQL member could not be rebuilt from a stream

**Found by** an independent test of PostgreSQL's rebuilds.

**Problem.** Every stream failed at its end, for lack of its first WAL.

**Cause.** The server ended the idle session whose slot keeps the stream's WAL.

**Fix.** Synod's own sessions turn that limit off since 5ae562d6, which mended this too. The script fails on 97bbc832.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-idle-timeout-stops-a-rebuild.py`.
