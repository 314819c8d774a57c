# A crash at the end of an `ALTER TABLE` beside a foreign key costs the rows (open)

**How it shows.** The author of the check of foreign keys found it. A store is killed when such a statement has taken effect, and before it has noted that. Its start says that "its foreign keys are not as they were", and it is rebuilt.

**Cause.** The server's recovery can lose a table's foreign keys, so a start demands their sum from before the change. A renaming that is whole changes that sum too.

**Why it stays.** No fix has been tried. The start would have to know the keys that the statement should leave, and a wrong guess would keep rows that lack one.

**Test.** The [script](../../tests/known-bugs/crash-at-the-end-of-an-alter-costs-the-rows.py) is expected to fail.
