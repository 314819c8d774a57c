# `AS OF` gave two rows with one primary key

**Found by** a test of system-versioned tables under load.

**Problem.** An insert waited for a lock on its key, whose holder then deleted the row. The new version began before the old one had ended. An update of a key did the same.

**Cause.** A row is [dated as its statement begins](fast-clock-drops-history.md).

**Fix.** The primary remembers when each key of a versioned table was given up. Once InnoDB has taken a row that is dated before that, it is undone, and the statement gets 1205.

Two ways were weighed and dropped. One time for a whole table would fail inserts beside any deletion. Dating the row anew would mean a second insert behind the server's back.

**Cost.** A lock and a search for each such row, and memory for up to 262,144 keys. At least half as many are remembered, so a statement that outlasts more deletions is not protected.
Keys are compared by their bytes, so [two spellings of one key](../../tests/known-bugs/history-overlaps-under-another-spelling.py) can still overlap. Other unique keys are not looked at.

**Tests.** `tests/fixed-bugs/history-has-two-rows-with-one-key.py`.
