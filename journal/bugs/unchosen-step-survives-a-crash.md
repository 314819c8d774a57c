# A step of a sequence that was never chosen survived its primary's crash

Found by a tester of the core. A primary was cut off in `SETVAL(s, 5000)`, and crashed. It came back with 5001 where the others had 2. As the primary again it acknowledged
the same `SETVAL` without logging it, since the row was unchanged, and after the next failover `NEXTVAL` gave 2.

**Cause.** The session wrote the sequence's row and then logged it. That row has no undo log, so only the live session could put it back.

**Fix.** The session logs the step, and writes the row once it is chosen. It holds the commit order meanwhile, so the position is never stored before the row.
A sequence is now told by its handler's class, since the missing undo record shows too late. Should InnoDB fail to write a chosen step, the process ends and applies it after its start.

**Test.** `mariadb::commit::sequences::a_step_that_is_not_chosen_does_not_survive_a_crash`. Six sessions also took steps for 25 s under `KILL`, time limits, deadlocks and schema changes: no value was given twice, no server ended, and all members had the same rows in their sequences.

A tester of this fix found that [a `SETVAL()` that fails could take values back](failed-setval-takes-values-back.md), as it could before.

**Cost.** Later commits wait until the session has woken and written the row. With this fix and [that of the position](replica-stores-no-position-for-a-step.md), 1,000 steps in one session took 4.2 to 4.6 s, against 3.6 to 4.0 s,
side by side on an overloaded machine. A row that an earlier build has left ahead stays so until that sequence's next logged step.
