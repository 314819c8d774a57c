# A crash in recovery made a sound page look old

**Found by** an independent test of [the notes of pages](old-page-allows-an-overdraft.md), which had caused it.

**Problem.** A MariaDB member whose redo log was larger than its cache was killed, and again during its recovery. It gave up sound rows in 4 of 4 runs. When that befell all three members, the cluster's data was missing.

**Cause.** We had taken for granted that a synced page never gets a lower LSN. But a recovery in several batches makes a new page again from the redo, and writes it after each batch with the LSN so far. The note was lowered only after the next sync.

**Fix.** Before a page is written with a lower LSN than its note, the tablespace's notes are removed, and the folder is synced.

A second independent test raised no false alarm in 198 rounds with 289 faults inside recovery, and caught the former build in its second round. But 97bbc832 lowers LSNs and leaves the notes. So the alarm remains if that release is killed inside a recovery after a rollback, and this one recovers next: `tests/known-bugs/older-release-killed-in-recovery-makes-a-page-old.py`. The manual's rollback removes the notes.

**Cost.** Each write of a page also opens and reads its note, under one lock. After such a recovery, that table's pages are covered only from their next write.

**Tests.** `tests/fixed-bugs/crash-in-recovery-makes-a-page-old.py`.
