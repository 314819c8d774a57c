# Ordinary work stopped a move

**Found by.** An independent test of moving in.

**Problem.** Following stopped after `SET NAMES ... COLLATE`, or at a rollback beside a temporary table. A cut-over refused after a `CREATE PROCEDURE`, or after two statements had drawn from one sequence.

**Cause.** The client's character set is logged as any collation's ID. Rolled back rows were not expected. A creator's automatic grant is not logged. A batch kept a sequence's last step, and not its furthest.

**Fix.** The ID is looked up, and [those rows are dropped](following-cluster-shows-half-a-transaction.md). A cut-over first copies such grants. A batch sends a sequence's highest and lowest step.

**Cost.** A `REVOKE` of an automatic grant before the cut-over should still stop the follower. That was not tried.

**Tests.** `tests/fixed-bugs/follow-stops-at-a-session-with-a-collation.py`, and `followed-statements-mean-something-else.py` beside it.
