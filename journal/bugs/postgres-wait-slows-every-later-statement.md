# Every statement after `synod_wait` was slow

**Found by** an independent test of the fix that brought it in.

**Problem.** A loop of lookups in the same transaction took 15 to 70 times as long.

**Cause.** Each statement asked the store for its snapshot's position.

**Fix.** The session remembers one snapshot that has the position. One that is equal, or has a later `xmax`, shows at least as much. The loop now takes 0.15 s with a wait and without.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-wait-slows-every-later-statement.py`.
