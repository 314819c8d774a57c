# `backup verify` missed a database's options

**Found by** a review of what backups are compared by.

**Problem.** A MariaDB member's database got another character set outside the log, and its next backup passed.

**Cause.** Databases were left out of the sums, since a mounted folder passes for one.

**Fix.** The options of each database that both sides have are compared. One that only one side has is still excused, and so is a replay by an earlier build, which names none. The members' own comparison is unchanged.

**Cost.** By reading, a database without a `db.opt` shows the server's character set, so a change of that makes two backups contradict each other.

**Test.** `tests/fixed-bugs/backup-verify-misses-database-options.py`.
