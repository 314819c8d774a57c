# A PostgreSQL member that was restored from a file backup took a payment from all

**Found by** a review of the journal, which had it among the next steps.

**How it showed.** A backup of a running replica read its tables before a payment and a checkpoint, and the rest later. The restored member served the old balance, and its first write as the primary spread that.

**Cause.** Replay begins at the copy's checkpoint, after the missing change. MariaDB had [the same bug](restored-files-lack-a-payment.md), and only it had got the guard.

**A wrong guess.** The [notes of pages](../postgres-page-notes.md) alone pass the script, but only because it reads the tables before their notes. A backup that reads both before the control file is consistent with its notes.

**Fix.** The origin, the pulse and the times of a stop have moved into the runtime, and both engines name the files that give those signs. On PostgreSQL, `postmaster.pid` tells a running store's copy from a stopped one's.
A stop lists the times of the notes only, since those expose any other file. `--adopt` refuses a copy too.
The row store needs no guard, by a reading of its code: it has no redo log, and its manifest names files that never change. So a copy is one whole earlier state, or fails to open.

**Cost.** One small write and sync a second, and a sync of each file of notes whenever the server stops. A harmless copy costs a rebuild. Neither was timed.

**What is left** is what no note can see on MariaDB: a backup that read the pulse in the last second before a crash or after it, and is written over the same files before the next start. It must also have read a table together with its notes.

**Tests.** `postgres-restored-files-lose-a-payment.py` and `postgres-copied-files-in-any-order.py` in `tests/fixed-bugs`.
