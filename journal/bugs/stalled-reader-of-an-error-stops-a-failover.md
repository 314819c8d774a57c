# The tap could not end one stalled reader, and ended another in vain

**Found by** an independent test of the fix for stalled readers.

**Problem.** A client that stopped reading amid a long error kept a PostgreSQL replica from taking over. And while replay waited for a page, stalled readers that held up nothing were ended too.

**Cause.** The server holds off signals while it sends an error. And the tap cannot see who holds a page.

**Fix.** A session that waits to write now checks for itself whether replay waits for it, and after a second shuts its own socket. So does one that has been told to end.

**Cost.** None was measured. A session makes the check only when its socket is full.

**Tests.** `tests/fixed-bugs/stalled-reader-of-an-error-stops-a-failover.py`, `tests/fixed-bugs/stalled-reader-takes-a-bystander-with-it.py`.
