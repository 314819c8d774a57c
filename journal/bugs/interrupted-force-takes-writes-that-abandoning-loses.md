# Abandoning an interrupted force lost its writes

**Found by** an independent test of the operator's tools.

**Problem.** The command died during its election, and the kept member took writes. The manual's steps to abandon the force lost them.

**Cause.** The operator could not tell whether the member had served, and the steps removed all that knew.

**Fix.** Before its first lease in a forced generation, a log node writes `served-CLUSTERID` beside its configuration file. It refuses to begin a new log in an earlier generation.
To hold writes until the command confirms would only move the gap, since the command can die just after that.

**Cost.** One synced file after a force. A log node that cannot write to that folder only warns.

**Tests.** The script of this name in `tests/fixed-bugs`.
