# A restore believed two copies of one fault

**Found by** an independent test of the fixes to backups.

**Problem.** A replica's disk lost a write, and two backups were taken from it. The restore compared those two, and lacked the payment, though the place had an older backup that was right.

**Cause.** The first fix had `prune` ask the oldest witness, but left a restore with the newest, to save time. Its test restored only while there was one wrong backup.

**Fix.** A restore asks the newest backup that is another member's or borne out. Otherwise it asks the oldest, and the log from the founding too.
At first it asked only that one, so rot in the oldest backup silenced all others. It now goes on to the next, as `restore-asks-no-second-witness-if-the-oldest-is-damaged.py` demands.

**Still so.** `verify --last 2` speaks only of those two. Run daily, it fails on the day after the fault.

**Cost.** If all backups come from one member, a restore replays all the log that the place has, and no longer just that between two backups. That was not measured. `--backup` skips it.

**Tests.** `tests/fixed-bugs/restore-believes-two-copies-of-one-fault.py` and `confirmed_backups_that_share_a_fault_are_neither_restored_nor_kept_in_place_of_a_right_one`.
