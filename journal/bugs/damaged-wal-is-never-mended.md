# A PostgreSQL replica with a damaged byte in its WAL never served again

**Found by** an independent test of PostgreSQL's members.

**Problem.** After a restart the server rejected one record, and asked for it again without end.

**Cause.** The store feeds its server the start of the current segment from the server's own file, and never noticed that it asked in vain.

**Fix.** Twenty rejections in a row of one record, while the store has WAL beyond it, count as a failed replay. The rows are then rebuilt by the usual rule: only if that recurs while a peer has applied everything.

**A failed attempt.** Counting the standby's requests for the same WAL changed nothing. It seems to read its own file again, and to stop its receiver, before that has asked.

**Cost.** The server starts five times first. With a hundred rejections for each, that took over 70 s on an overloaded machine. The member is rebuilt, though the log may hold the one record that it lacks.

**Tests.** `tests/fixed-bugs/damaged-wal-is-never-mended.py`.
