# A restore to a time had a schema change that ended after it

**Found by** an independent test of the operator's tools.

**Problem.** On MariaDB, `restore --time` within a mistaken `ALTER TABLE ... DROP COLUMN` lacked the column, which clients had still read after that time.

**Cause.** A change is logged before it runs, and its result afterwards. A point between the two was moved forward, unless it came from `--before`.

**Fix.** A time is a limit too, so the point is moved back.

**Cost.** None.

**Test.** `tests/fixed-bugs/restore-to-a-time-includes-a-later-drop.py`.
