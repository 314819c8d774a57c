# `prune` dropped a witness that it had failed to replay

**Found by** an independent test of the fixes to backups.

**Problem.** With a scratch disk of 1.9 times the backup, `verify` and `prune` passed, and the log was deleted. Until then a restore had taken a payment from that log, which the backup lacked.
Likewise the only confirmed backup was dropped if the scratch disk filled during its replay.

**Cause.** The log was replayed while the backup's rows were still on the disk, and its failure was only a warning. Any failure of an older backup's replay counted as that backup's fault.

**Fix.** The backup's rows go first. A log from the founding that cannot be replayed stays as long as the first backup. An older backup is excused only if it also fails with no log to replay.
Failing for every such log was proposed. But a sound log can be impossible to replay, for example after the server's options have changed, and `prune` would then fail every day.

A test of that fix found two siblings. A later copy of the same member's files stood in for the witness that had failed, and now only another member's may.
And the trial without a log could lack room too, so it excuses a backup only if `store.memory` is free beside its size.

**Still so.** `verify` and `restore` only warn if they cannot replay the log from the founding.

**Cost.** One more trial restore, and only after a failure.

**Tests.** `tests/fixed-bugs/prune-drops-a-witness-that-it-could-not-replay.py`, `prune-drops-a-confirmed-backup-whose-trial-ran-out-of-room.py`, `prune-drops-an-unheard-witness-for-a-copy-of-the-fault.py` and `prune-excuses-a-larger-backup-that-lacked-room.py`.
