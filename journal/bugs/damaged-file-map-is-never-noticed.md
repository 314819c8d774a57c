# A PostgreSQL primary with a damaged file map served nobody, and kept its lease

**Found by** an independent test of PostgreSQL's members.

**Problem.** With one bad byte in `pg_filenode.map` every login failed, and status said healthy.

**Cause.** The census knew only that file's length, and the scrub checks only pages.

**Fix.** With each census, and after each base backup, the store checks that file's checksum and each database's `PG_VERSION`. A member that fails five looks in a row is rebuilt.

**Cost.** Each census reads two small files of each database.

**Tests.** `tests/fixed-bugs/damaged-file-map-is-never-noticed.py`.
