# `backup verify` misses a database's options

**Found by** a review of what backups are compared by. It is open.

**Problem.** A MariaDB member's database got another character set outside the log, and its next backup passed.

**Cause.** Databases are left out of the sums, since a mounted folder passes for one.

**What failed.** We compared the options of each database that both sides have, and the script passed. But a database without a `db.opt` shows the server's character set. An independent test of that fix changed `collation_server` between two backups of such a one, and both `backup verify` and `restore` failed. So it was undone. Excusing a database without that file was not tried.

**Tests.** `tests/known-bugs/backup-verify-misses-database-options.py`. `tests/fixed-bugs/database-without-options-spoils-backup-verify.py` guards against the failed fix.
