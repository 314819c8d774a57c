# A statement that fails while an event fires stops all writes

**Found by** an independent test of schema changes.

**Problem.** A failed `CREATE PROCEDURE` or `GRANT` was taken to have had an effect. Replicas ran it and stopped, or the primary gave up its rows.

**Cause.** Effects were found by a checksum of all of `mysql.event`, in which the scheduler writes `last_executed` and `status` outside the log.

**Fix.** Only the columns that the log decides are summed.

**Cost.** One more small query before a change of routines, databases or accounts, and after a failed one. It was not measured.

**Tests.** `tests/fixed-bugs/failed-change-beside-an-event-stops-writes.py`.
