# `prune` dropped an unheard log for a copy of the fault

**Found by** an independent test of the fixes to backups.

**Problem.** The replay of the whole log ran out of room. Two backups of one member agreed, and both lacked a payment. The log was dropped.

**Cause.** A copy of the same member's files could not stand in for an older backup, but it could for the log.

**Fix.** The log stays until it has been replayed, or another member's trusted backup agrees. Older backups still go if the kept one is trusted.

**Cost.** A log that can never be replayed grows, with a warning, until a backup comes from another member. A cluster of one then needs a new place.

**Tests.** The script of this name in `tests/fixed-bugs`.
