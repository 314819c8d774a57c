# A one-time event that fails stops all writes, and one that leaves its transaction open loses it

**Found by** an independent test of schema changes.

**Problem.** Replicas stopped at the `DROP EVENT` after a failed last run. Work that the body had left open was rolled back, where a stock server commits it. After `SET div_precision_increment` the event was never dropped.

**Cause.** The server drops the event in the thread that ran it, without ending the last statement. The body's error was logged as the result of the drop, and its transaction and variables were still there.

**Fix.** Before the drop is logged, the body is ended: open work is committed, or rolled back after an error, and the error is forgotten. No variable refuses a `DROP EVENT`. Ignoring the old error only in the result would have hidden an error of the drop itself, since a statement keeps its first.

**Cost.** By its source, a stock server also commits the open half of a failed body. Synod does not.

**Tests.** `tests/fixed-bugs/failed-one-time-event-stops-all-writes.py`, `tests/fixed-bugs/one-time-event-drops-its-open-work.py`, `tests/fixed-bugs/events-keep-members-alike.py`.
