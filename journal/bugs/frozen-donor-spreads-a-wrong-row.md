# A frozen donor's wrong row was copied

**Found by** an independent test of [the comparison of donors](repair-spreads-a-wrong-row.md).

**Problem.** Two replicas were each wrong in another row. The first was outvoted, and the second froze for 20 s. The first then copied the second, unchecked.

**Cause.** A donor that could not be compared was left out, and with only one left, any was copied.

**Fix.** The last two donors are waited for. Copying the one that answers was rejected, since that may be the wrong one.

**Cost.** Beside a dead member, an outvoted one of three is not rebuilt until an operator removes the dead one, or moves the outvoted rows away. Its log says so. Its log node still votes, so writes go on.

**Test.** `tests/fixed-bugs/frozen-donor-spreads-a-wrong-row.py`.
