# A one-time event that falls due during a failover never runs (open)

**Found by** a reading of the documents against the promises.

**Problem.** A new primary disables each one-time event that is overdue.

**Cause.** No run is in the log, so it cannot tell an event that has run from one that has not.

**Fix.** None yet. Three ways were worked out, and none was built.

- Run all that is overdue: that pays twice for each preserved event, and for one whose primary was lost before the drop.
- Have the event's thread log `ALTER EVENT ... DISABLE` before its body, and run what is still enabled. That loses only a run which is cut off, as a stock server's crash does. But events that finished under an earlier release are enabled on its replicas and would run again, so it needs a format level and a sweep at the upgrade.
- Log the event and its time with the run's first commit. That is exact, but it changes the records, and the marks must survive trimming, rebuilds and backups.

**Cost.** None.

**Tests.** `tests/known-bugs/failover-loses-an-event.py`.
