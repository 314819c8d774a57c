# SET DEFAULT ROLE in latin1 stops all writes

**Found by** an independent test of users' rights.

**Problem.** Replicas stopped with 1959 if the role's name had an accent.

**Cause.** The server words the statement anew in UTF-8, and puts that in the place of what was typed. So the rule against misread names saw no difference.

**Fix.** That rule now knows the two statements which the server replaces: this one, and the drop of a finished event.

**Cost.** Such a client must first `SET NAMES utf8mb4`.

**Tests.** `tests/fixed-bugs/default-role-in-latin1-stops-all-writes.py`.
