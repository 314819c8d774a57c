# A minority of clocks misled a restore to a time

**Found by** an independent test of restores.

**Problem.** With one replica's clock behind, of two members, `restore --time` included a later mistake. So it did with three standbys that were behind.

**Cause.** Standbys counted for the median, and the earlier clock won a tie.

**Fix.** Only a majority of the voters overrules the primary's clock.
Clocks that were all ahead were [dealt with later](restore-to-a-time-picks-another-point.md). Refusing where times stand still was considered, but that does not show how far back the wrong times begin. It needs a mark in the log.

**Cost.** Of two voters, a primary whose clock is ahead now gives commits that time, and later ones stand still until it has come.

**Tests.** The script of this name in `tests/fixed-bugs`.
