# `prune` left nothing that `restore` accepted

**Found by** an independent test of backups.

**Problem.** After a `prune`, `restore` refused every position, and `verify` called them all restorable.

**Cause.** `prune` had an older backup bear out an unconfirmed one, and deleted that witness without a note. It did the same to a log that starts at the founding, without even comparing.

**Fix.** The update of the catalog that drops the witness marks the kept backup as borne out. That is a field of its own, since `standing` says what the members found, and a suspect backup can be borne out too. An older release keeps the field and ignores it.

**Cost.** None beyond [that of the shared rule](prune-keeps-only-a-wrong-backup.md).

**Test.** `tests/fixed-bugs/prune-leaves-nothing-that-restore-accepts.py`, and `witnesses::a_first_backup_stays_restorable_...`.
