# A failover ended a long backup

**Found by** an independent test of backups.

**Problem.** On PostgreSQL, `backup create` gave up at once at a failover, if its replica had been making the copy for over a minute.

**Cause.** The minute for which it tries again ran from the last piece that was stored. Making the checkpoint used it up.

**Fix.** The minute runs from the first failure after any progress. Up to three later attempts that last over a minute start it anew.

**Cost.** A backup that cannot succeed gives up later, by the length of those attempts.

**Tests.** The script of this name in `tests/fixed-bugs`.
