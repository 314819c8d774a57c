# The repair of one member copied another's wrong row

**Found by** a review of the journal's open points.

**Problem.** Two replicas were each wrong in another row. The first was outvoted and copied the second, so two members of three served a row that had had a right majority.

**Cause.** The vote is on the first row that differs. Nothing had looked at the donor's later rows.

**Fix.** A store that has no rows, and keeps outvoted ones, first compares the full members with the sweep that confirms backups. It serves nothing meanwhile. It copies only one of those that were found alike. If they differ without a majority it copies none, as when the continuous comparison knows of such a difference. Preferring the primary as the donor was rejected: that may be the wrong one.

**Cost.** Such a rebuild begins only after one unpaced reading of all rows. If two donors differ, the operator decides, for the kept rows have no vote. A donor that makes the comparison fail for 20 s in all is left out of it. Any is copied unchecked once the comparison has taken ten minutes and a `store.compare_interval`. A rebuild after a lost disk compares nothing first, nor does a store whose `store.compare_interval` is 0.

**Tests.** `tests/fixed-bugs/repair-spreads-a-wrong-row.py`.

## An independent test of the fix

If the second wrong member is frozen for 20 s, it was left out of the comparison, and could then be copied unchecked. [That is fixed](frozen-donor-spreads-a-wrong-row.md).
Copying only the member that is left would pass that script, but that one may as well be the wrong one. Waiting for the frozen one would let a dead member keep a second from being rebuilt.
