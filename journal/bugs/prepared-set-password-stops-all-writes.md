# A prepared SET PASSWORD stops all writes, and a stored CREATE ROLE makes members differ

**Found by** an independent test of users' rights.

**Problem.** Replicas ran the statement for an account without a name.

**Cause.** The server logs the sender only in a run in which it looks that up. A statement that it keeps remembers the answer.

**Fix.** A statement that relies on its sender is refused if its event lacks one. Adding the present sender was rejected: the statement remembers the account of its first run, which may have been a definer's.

**Cost.** Such a statement must say `FOR` or `WITH ADMIN`, or be sent as text.

**Tests.** `tests/fixed-bugs/prepared-set-password-stops-all-writes.py`, `tests/fixed-bugs/role-made-by-a-procedure-differs.py`.
