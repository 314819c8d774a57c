# The comparison spread the old PostgreSQL page that it should have found

**Found by** an independent test of rights and tools.

**How it showed.** A member with an old page became the primary. No client touched the table. `synod verify` passed, and all members had lost a payment.

**Cause.** The comparison's read set a hint bit, for which the server logged the whole page. So a guard on writes alone would not have been enough.

**Fix.** The [notes of pages](../postgres-page-notes.md) are checked as a page is read, at the cost given there.

**Test.** `tests/fixed-bugs/postgres-comparison-spreads-an-old-page.py`.
