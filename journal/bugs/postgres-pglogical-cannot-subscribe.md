# A pglogical subscription broke after its first copy

**Found by** an independent test of PostgreSQL's extensions.

**Problem.** The worker failed with "before_shmem_exit callback is not the latest entry", and the subscription stayed down.

**Cause.** A process registers its exit callback at its first commit. The worker's is inside `PG_ENSURE_ERROR_CLEANUP`, which demands that its own callback is still the last of that list.

**What failed.** Telling a worker by its lack of a client's port changed nothing for pglogical's.

**Fix.** A background worker registers with `on_shmem_exit`, which that block does not use. A client's process keeps the earlier list, so that it gives its turn back before it drops its temporary tables.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-pglogical-cannot-subscribe.py`.
