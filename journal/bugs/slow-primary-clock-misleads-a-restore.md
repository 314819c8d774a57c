# Partly open: of two voters, a slow primary's clock misleads a restore

**Found by** an independent test of [an earlier fix](minority-of-clocks-misleads-a-restore.md).

**Problem.** The primary's clock was 25 s behind. `restore --time` succeeded, and included a `DELETE` from 3 s after that time.

**Cause.** Two voters have no majority against either clock, so the primary's own wins. That fix had also stopped counting a standby, whose clock used to settle it.

**Fix.** The other members' clocks break a tie of the voters. They still cannot overrule a majority.

**Cost.** None.

**Still open.** With only two clocks, nothing says which is right.

**Tried, and taken out.** The later of two clocks won the tie, since a restore [can tell](restore-to-a-time-picks-another-point.md) times that are too late. The script passed. But with a replica's clock a day ahead,
the sound primary dated every commit a day late, and the restore was refused. Times never go backward, so that would outlast the repair of the clock by a day. It only moves the harm from one wrong clock to the other.

Left to try: mark the doubt in the log, so that a restore refuses such a time. That changes the format.

**Tests.** `tests/fixed-bugs/standbys-clock-breaks-no-tie.py`, and the script of this name in tests/known-bugs.
