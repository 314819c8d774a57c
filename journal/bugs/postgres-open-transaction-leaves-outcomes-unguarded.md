# One open transaction left later outcomes in `pg_xact` unguarded

**Found by** an independent test of the core.

**How it showed.** A replica's disk zeroed 16 bytes of `pg_xact` while a transaction was open or prepared, or after a rebuild. The member then took acknowledged payments for aborted.

**Cause.** The census hashed only the outcomes below the oldest running transaction of a checkpoint.

**Fix.** The [notes of pages](../postgres-page-notes.md) have a hash of each page as it was last written, whatever is running. A rebuild makes them as it unpacks. The cost is given there.

**Test.** `tests/fixed-bugs/postgres-open-transaction-leaves-outcomes-unguarded.py`.
