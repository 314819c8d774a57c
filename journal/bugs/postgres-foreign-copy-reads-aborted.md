# `COPY` into a foreign table read `aborted`

**Found by** an independent test of PostgreSQL's transaction IDs. The rows were committed on the other server. `dblink_exec` did the same.

**Cause.** Foreign writes were seen in the executor's hook, and neither passes through it as a write.

**Fix.** The ID is made `unclear` before a `COPY FROM` whose table, or any partition of it, is foreign, and before any function whose name begins with `dblink`.

**Cost.** A read through `dblink` is `unclear` too, since its text could write. So is a `COPY` whose rows all stay in local partitions.

**Not seen.** A foreign partition that is attached after the `COPY` has begun, and other extensions that connect to a server by themselves.

**Test.** `tests/fixed-bugs/postgres-foreign-copy-reads-aborted.py`, in three cases.
