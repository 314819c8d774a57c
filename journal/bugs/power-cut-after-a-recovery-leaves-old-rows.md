# A power cut after a recovery left old rows

**Found by** an independent test of crashes in recovery.

**Problem.** A sole MariaDB member with `innodb_flush_method=fsync` was killed or lost its power, and lost its power in or just after the recovery. It came back with old rows, in silence, or with a corrupt index. Release 97bbc832 does that too. With the default, `O_DIRECT`, it was not seen in 121 rounds. But those ran on a loop device, and no disk with a volatile cache was tried.

**Cause.** One cause is shown, and it is not the only one. A killed server leaves written pages in the kernel's cache. The recovery finds them current, does not sync their file, and gives up their redo. A power cut then takes them back. A sync of that file after the kill prevents the loss. This was shown only with `innodb_doublewrite=0`, which the first test did not have.

**Fix.** InnoDB's files are synced before each recovery. That ends this cause.

**What is left.** Two power cuts with no kill still leave old rows or a corrupt index, if the second comes as the recovery ends. The cause is not known. In the two such rounds that looked, no tablespace had a dirty page in the kernel's cache just before the second cut. No MariaDB without Synod was tried. Refusing the setting was not tried either.

Some recoveries also failed, with and without the sync, and the member gave up its rows. One said `Cannot apply log to [page id: space=31, page number=0] of corrupted file`. Their cause is not known.

All runs had a cache of 12 MiB and an overloaded machine. A run ends at its first failure.

| Faults in a round | Build | Runs | Rounds | Wrong rows or index | Other failures |
|---|---|---|---|---|---|
| Random kills and cuts, in the first test | three without the sync | 13 | about 7 for each wrong one | 10 | 2 failed recoveries |
| The same, later | without | 3 | 37 | 0 | 0 |
| The same | with | 9 | 76 | 0 | 4 failed recoveries; once a primary took no write for 70 s, for no known cause |
| Two cuts, the second as the recovery ends | with | 9 | 95 | 4 | 1 run ended at a refused write (1290) |
| The same, with `O_DIRECT` | with | 1 | 14 | 0 | 0 |

So the random faults say nothing about the fix. The script for the known cause has one round, and took three forms:

| A kill, a recovery and a cut | Without the sync | With it | Control, without it |
|---|---|---|---|
| At any moment after the writes | 1 wrong, 3 right, 1 with no verdict in time | 4 right | 1 right, 1 with no verdict in time |
| The kill waits for unsynced pages | 5 wrong, 1 that could not apply the log, 2 with no verdict in time | 3 right, 1 failed recovery, 1 with no verdict in time | 1 right |
| Also, all other files are synced before the cut | 6 wrong | 8 right, 1 that found no unsynced pages in 16 tries (it now has 60) | 2 right |

The last form judges only the table's own file, so it passes by the failed recovery of the second, which remains a known issue.

**Cost.** A start opens and syncs each tablespace. That was not measured.

**Tests.** `tests/fixed-bugs/recovery-trusts-unsynced-pages.py` for the known cause, and `tests/known-bugs/power-cut-after-a-recovery-leaves-old-rows.py` for what is left. Both are played on request.
