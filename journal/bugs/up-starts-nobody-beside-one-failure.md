# `synod up` started nobody beside one failure

**Found by** an independent test of the operator's commands.

**Problem.** If one member's store could not start, `synod up` killed all that it had started.

**Cause.** That rule was meant for a cluster whose ports are taken.

**Fix.** If only a minority of the members has failed, the others go on running. The command still fails, and says why.

**Cost.** None.

**Tests.** The script of this name in `tests/fixed-bugs`.
