# A rotten backup stopped every `prune`

**Found by** an independent test of the fixes to backups.

**Problem.** One wrong byte in the oldest backup failed each run, unless the scratch disk was large.

**Cause.** Its failure was taken for a possible lack of room.

**Fix.** A wrong checksum or a missing file excuses a backup at once.

**Cost.** None was found.

**Tests.** The script of this name in `tests/fixed-bugs`.
