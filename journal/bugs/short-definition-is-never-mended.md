# A short definition was never mended

**Found by** a review of a test that relied on it.

**Problem.** A MariaDB replica's `.frm` became 80 zeros. It never read that table again, and was never rebuilt.

**Cause.** A file with room for a header but not for a UUID was passed over, and the note that it had been sound was dropped.

**Fix.** A start takes such a file for damage if it was a table's. A running member still passes over it, since the server may be writing it, but keeps the note.

**Cost.** None. The mending takes a restart.

**Test.** `tests/fixed-bugs/short-definition-is-never-mended.py`.
