# Open: a sound archive is not pruned after a work table

**Found by** an independent test of the fixes to backups.

**Problem.** `prune` refuses unless its scratch disk holds the rows at their largest since the oldest backup.

**Not fixed.** Only the replay tells this archive from [one whose later backups lack a payment](prune-drops-a-witness-that-it-could-not-replay.md). So the refusal stays, and the manual now asks for that room.

**Test.** The script of this name in `tests/known-bugs`.
