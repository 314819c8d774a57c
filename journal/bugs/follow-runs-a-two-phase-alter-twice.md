# An `ALTER` of two phases was followed twice

**Found by.** An independent test of the operator's tools.

**Problem.** The statement swapped two columns, so the cluster served fees as amounts.

**Cause.** Any session may set `binlog_alter_two_phase`. The statement is then logged at its start and at its end, and only further flags of the GTID event tell.

**Fix.** The start and a rollback are passed over.

**Cost.** None.

**Tests.** `tests/fixed-bugs/follow-runs-a-two-phase-alter-twice.py`, and `followed-statements-mean-something-else.py` beside it.
