# An `application_name` in the old server's URL refused the cut-over

**Found by** an independent test of [the fix](two-cut-overs-at-once-found-two-clusters.md) that brought it in, so no release had it.

**Problem.** The members copied and followed, and `synod cut-over` then said that they were down or behind.

**Cause.** The cut-over now knows its own cluster's streams by their names. A name in the URL wins over the one that a member sets in its environment.

**Fix.** A member's stream takes the URL's name only as a fallback.

**Cost.** None.

**Test.** The script of this name in tests/fixed-bugs.
