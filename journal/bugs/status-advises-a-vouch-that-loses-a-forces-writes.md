# Status advised a vouch that lost a force's writes

**Found by** an independent test of the fix to abandoning a force.

**Problem.** A kept member had taken writes, and refused to go back. `synod status` advised a vouch that "loses nothing", and the old majority went on without those writes.

**Cause.** The refusing log node ended, so it looked like any member that is down. It alone knew of the force.

**Fix.** It stays up in the generation in which it has served, and does nothing but shake hands. Every command already disbelieves all members once one is in a later generation, so none advises a vouch or gives one. `synod up` fails with that node's message.
A note in the operator's folder was rejected: another folder would lack it, and it would outlast a force that was rightly abandoned.

**Cost.** That log node must be stopped before its folders are put back. While it is stopped, nobody can know of the force, so the advice now names that condition.

**Tests.** The script of this name in `tests/fixed-bugs`, which vouches whatever status says.
