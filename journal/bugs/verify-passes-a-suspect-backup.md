# `verify` passed a backup that `restore` refused

**Found by** an independent test that followed up leads about backups.

**Problem.** With one suspect backup, `verify` warned, said "Restorable" and exited with 0.

**Cause.** It counted every position that it had replayed, and never asked whether a restore would accept the backup.

**Fix.** It goes by [the restore's rule](prune-keeps-only-a-wrong-backup.md), and compares a first backup with a log that starts at the founding. It leaves out the positions that a restore would refuse, and fails if that is all of a backup's.

**Cost.** Until the first `prune`, each `verify` replays that log.

**Test.** `tests/fixed-bugs/verify-passes-a-suspect-backup.py`.
