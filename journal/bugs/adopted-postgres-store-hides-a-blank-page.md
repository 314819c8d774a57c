# A cluster was founded on a PostgreSQL store with a blank page

**Found by** an independent test of the operator's tools.

**How it showed.** `synod up --adopt` took a stopped store with one blanked page, and the new cluster lacked that page's payments.

**Cause.** The adoption checked lengths and checksums, which a blank or old page passes, and then discarded what the store knew.

**Fix.** Every page is held against the [notes of pages](../postgres-page-notes.md) before those are discarded. An adoption of a store, or a restore, reads the rows once more.

**Test.** `tests/fixed-bugs/adopted-postgres-store-hides-a-blank-page.py`.
