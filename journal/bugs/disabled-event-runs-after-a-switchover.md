# An event that shows as disabled runs after a switchover

**Found by** an independent test of schema changes.

**Problem.** A finished event that got a new schedule stayed disabled on the primary, and ran on the next.

**Cause.** The scheduler disables a finished event outside the log, and `ALTER EVENT` keeps each member's status.

**Fix.** The primary writes its own `ENABLE` or `DISABLE` into a logged `ALTER EVENT` that has a schedule and neither word. Refusing those would have refused ordinary use. The status is read just before the statement is logged, so a last run that begins between that and the change can still leave the primary alone with `DISABLED`.

**Cost.** One query for each such statement.

**Tests.** `tests/fixed-bugs/disabled-event-runs-after-a-switchover.py`, `tests/fixed-bugs/events-keep-members-alike.py`.
