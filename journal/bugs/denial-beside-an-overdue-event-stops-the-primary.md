# A denial beside an overdue event stops a new primary

**Found by** the SQL fuzzer, with seed 2000010.

**Problem.** Two seconds after a failover, the primary denied a `REVOKE`, said that this had taken effect, and stopped applying the log. Another member took over.

**Cause.** A new primary disables overdue events without the log. That changed `mysql.event` between the two sums by which it tells what a statement has done.

**Fix.** It takes the turn of schema changes for each such event.

**Cost.** If an event is overdue, the scheduler starts only once a running schema change has ended, even one that is built beside the log.

**Tests.** `tests/fixed-bugs/denial-beside-an-overdue-event-stops-the-primary.py`.
