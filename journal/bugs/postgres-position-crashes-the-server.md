# Any role could crash PostgreSQL with `synod_position()`

**Found by** an independent test of what SQL sessions see.

**How it showed.** A domain's check called the function just after a procedure's `COMMIT`, and the server ended with signal 11.

**Cause.** We had assumed that a SQL function always runs with a snapshot. That one has none.

**Fix.** It gets 55000 there, which costs nothing else.

**Tests.** [The script](../../tests/fixed-bugs/postgres-position-crashes-the-server.py).
