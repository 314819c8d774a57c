# `RETURNING` gave the ID of an earlier attempt

**Found by** an independent test of PostgreSQL's transaction IDs.

**Problem.** A plain payment read `unclear`, because it was given the spent ID of the connection's last one.

**Cause.** A write that asks got the old ID, since a replaced one could abort nothing.

**Fix.** A call that is a column of `RETURNING` makes the old ID `unclear`, and draws a new one. A write that only stores the ID still gets the old one, by which its client will look for the row.

**Cost.** One round of the log, after an error.

**Tests.** `tests/fixed-bugs/postgres-returned-id-is-a-former-attempts.py`.
