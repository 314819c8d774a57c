# An old page of a PostgreSQL index let a retry pay twice

**Found by** a review of the known issues.

**How it showed.** A disk lost the last write of a primary key's page. As the primary, that member found no payment under the key, and took the same key again. `synod verify` passed.

**Cause.** The comparison reads no index, and nothing else could tell an old page.

**Fix.** The [notes of pages](../postgres-page-notes.md) cover indexes too, at the cost given there. They do not find an index that the server has written wrongly.

**Test.** `tests/fixed-bugs/postgres-old-index-page-is-never-noticed.py`.
