# A PostgreSQL primary that met a damaged page only restarted

**Found by** the test of [the notes of pages](../postgres-page-notes.md), in which ten harms led to seven rebuilds.

**How it showed.** The primary stopped at an old or blank page, as it should, but came back with the same rows. No answer was wrong. It could have taken the lease again, and stopped at each read of that page.

**Cause.** Only a server's first fault counts. A primary's tap ends before its exit is seen, and that is a reason only to restart.

**Fix.** A restart counts as damage if the server has left that error's code in the shared memory. It costs nothing.

**Test.** `tests/fixed-bugs/postgres-old-or-short-files-of-each-kind.py` counts the repairs.
