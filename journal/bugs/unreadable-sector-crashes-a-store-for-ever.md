# One unreadable sector stopped a row store after every start

**Found by** an independent test of the log and the row store.

**Problem.** The scrub met the sector after each start, the store exited, and it was never rebuilt.

**Cause.** Every I/O error counted as a failing disk.

**Fix.** An I/O error counts as damage if the file that it names fails again when it is read in full, while a new file beside it can be written, synced and read. Any other still stops the store, and leaves its rows alone.

**Cost.** The thread that meets the error reads up to one file.

**Tests.** `tests/fixed-bugs/unreadable-sector-crashes-a-store-for-ever.py`.
