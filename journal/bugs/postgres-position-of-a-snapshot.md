# PostgreSQL's `synod_position()` was not that of the snapshot

**The problem.** It gave how far the member had come at the time of the call. A replica's read of a row from position 6 reported 9, though position 8 had changed that row.

**The cause.** A snapshot lists xids, and nothing related those to the WAL. No hook runs as a snapshot is taken.

**The fix.** A ring in shared memory has the xid and the LSN of the last million commits. A standby fills it from the redo of commit records, and a primary's sessions add their own. The function walks back to the last commit
that the snapshot shows, and gives the position just before the next. An older snapshot gets 72000.

**What it does not do.** The primary shows commits that are under way at the same time in any order, so its snapshot may equal no position. It then reports one beyond which it shows nothing.
Ordering them needs a lock around every commit, which a `DROP` would hold for a round of the log. That was not built. `COMMIT PREPARED` counts as shown by every snapshot of the primary.

The test is `a_read_reports_the_position_of_its_snapshot`, which gave the figures above without the fix.
