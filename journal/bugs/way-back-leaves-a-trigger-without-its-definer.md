# The way back left a trigger without its definer

**Found by** an independent test of moving in and back.

**Problem.** After the way back, each payment failed with 1449 at a trigger that a configured user had made in the cluster. The script had said nothing.

**Cause.** Configured users are not in the binlog, so the old server lacks them.

**Fix.** The script ends by listing the definers that have no account. It does not create them, since the old server does not know their rights. So payments fail until the operator has done that.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`.
