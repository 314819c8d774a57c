# A declined payment read `committed` if its call was folded away

**Found by** an independent test of PostgreSQL's transaction IDs.

**Problem.** An inlined SQL function declined, or a `STRICT` one was given `NULL`. The ID went to the connection's next payment.

**Cause.** The server tells only of the functions that are left in the plan.

**Fix.** Each `SELECT` is searched for a user's volatile function before it is planned. The plan then carries a mark, so a cached plan counts too. The plan's own dependencies were no help: they are hashes, and lack a strict function.

**Cost.** One more walk of each `SELECT` that is planned, which was not measured. An SQL function that only reads and is not declared `STABLE` now makes an ID `unclear`, as one in PL/pgSQL did.

**Tests.** `tests/fixed-bugs/postgres-folded-call-reads-committed.py`, `tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py`.
