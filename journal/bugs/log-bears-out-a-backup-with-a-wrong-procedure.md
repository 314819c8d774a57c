# The log bore out a backup that the members had found wrong

**Found by** an independent test of the fixes to backups. [One of those](prune-leaves-nothing-that-restore-accepts.md) brought it in, so no release had it.

**Problem.** A first backup was suspect for a wrong stored procedure. `prune` marked it as borne out and deleted the log, and a restore served that procedure without a warning.

**Cause.** Only tables were compared with the log from the founding, yet its consent overruled the members.

**Fix.** Views, triggers and stored programs are compared too. The accounts at the founding are unknown, so a difference in those only keeps the log from speaking for a suspect backup.
At first it spoke for no suspect backup. That refused a sound one whose member had merely been rebuilt, as `sound-suspect-backup-fails-though-the-log-agrees.py` shows.

**Cost.** None: the sums were already there.

**Test.** `tests/fixed-bugs/log-bears-out-a-backup-with-a-wrong-procedure.py`.
