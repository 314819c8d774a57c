# A restore to a time picked another point

**Found by** an independent test of backups.

**Problem.** All members' clocks were 25 s ahead for a while. `restore --time` then succeeded without a payment from 5 s before that time.

**Cause.** Commit times are the cluster's, and nothing in the cluster knew better.

**Fix.** The place has a clock of its own. If it had stored the first transaction that is left out more than 2 s before the time asked for, the commit time is wrong, and the restore is refused.

**Still open.** That proves nothing if the place's clock was as wrong, the archiver lagged by more than the error, or the files have been copied without their times.

**Cost.** One more request. A place whose clock is behind can cause a false refusal, after which `--position` and `--before` still work.

**Tests.** The script of this name in `tests/fixed-bugs`.
