# A former primary called itself consistent too early

**Found by** an independent test of the core.

**How it showed.** Early in a term, a hash index was vacuumed and then rebuilt. At its next start the server panicked with `WAL contains references to invalid pages`. A cluster of one member stayed down.

**The cause.** Until a term's first checkpoint ends, the control file keeps the recovery point of the promotion. A stock primary restarts without `standby.signal`, and ignores it.
Ours believed it, though its files were far ahead. From that point on, a record for a page that is gone is fatal.

**The fix.** If the control file says that the server was in production, the library clears that point in shared memory before recovery. The server then replays all its own WAL first, as it does after any later checkpoint.
The rule for [file copies](restart-spoils-a-copied-database.md) relied on that point, so it now also passes over a copy during such a recovery.

**What remains.** Files on which an earlier release has already panicked no longer say that they were in production, and need a rebuild or a restore.

**Test.** The script of this name, in both cases.
