# The options of an included file were dropped in silence

**Found by** an independent test of backups and options.

**Problem.** A MariaDB member ran without an included file that had a relative path, a byte-order mark or no group. A restore could run with it, and then computed other amounts.

**Cause.** The server passes over an included file that it cannot use. The store's check ran in another folder than the server, and looked only at the first file's encoding.

**Fix.** The store follows the includes itself, and refuses to start unless the server would read each.

**Cost.** A member with such an include, or one of a missing file, does not start until that is put right.

**Test.** `tests/fixed-bugs/included-options-are-dropped-in-silence.py`.
