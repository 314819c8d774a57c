# A damaged file of `pg_multixact` undid a payment

**Found by** an independent test of the core.

**How it showed.** A payment updated a row that a foreign key had locked. A replica's disk then zeroed a sector of `pg_multixact/members`, and that member showed the old balance again.

**Cause.** Those files have no checksums, and the census knew only their lengths.

**Fix.** The [notes of pages](../postgres-page-notes.md) have a hash of each of their pages, at the cost given there.

**Test.** `tests/fixed-bugs/postgres-damaged-multixact-undoes-a-payment.py`.
