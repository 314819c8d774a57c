# A router was lost once all members had been replaced

**Found by** an independent test of the operator's commands.

**Problem.** After the runbook had replaced each founder in turn, a router that restarted never found the cluster.

**Cause.** A router keeps no state, and starts from the members in `router.toml`. The commands update that file in the cluster's folder, but no step deployed it.

**Fix.** The runbook has that step, and `member add` prints it. A router whose file is never copied is still lost.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`.
