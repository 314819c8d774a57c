# A restore failed if its last primary had changed no page

**Found** by chance, while an upgrade was tried for [another fix](restart-spoils-a-copied-database.md).

**How it showed.** The restore of a sound archive ended with `the store's files are damaged: recovery has ended at`.

**The cause.** A restore's last server is no standby. It recovers only up to the timeline of the checkpoint or of the recovery point, and that point rises only when a newer page is written.
The last commit before the switchover had raised it already, and the new timeline had no page.

**The fix.** The library raises the recovery point as it replays the first record of a timeline. That costs a replica one sync of its control file at each change of primary.

**Test.** The script of this name.
