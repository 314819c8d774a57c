# The readers' port kept sessions on an unhealthy replica

**Found by** an independent test of the router.

**Problem.** A pool's session on a replica that was cut off got 1205 for ever. One whose replica froze amid an answer waited for ever.

**Cause.** The router closed only a session whose request had got no byte of an answer. An error, or half an answer, is bytes.

**Fix.** If the router knows a primary, it hears the log nodes, and a reader has somewhere else to go. It then closes every session of a replica that has been unhealthy for 5 s and two lease periods.

**Cost.** Idle sessions of such a replica are closed too, with their snapshots.

**Tests.** `reader-stays-on-a-cut-off-replica.py` and `reader-hangs-amid-a-frozen-replicas-answer.py` in `tests/fixed-bugs`.
