# A late slice halted a sound member

This was shown in the simulator, and not played on real processes. No commit is lost. Who found it was not recorded.

A surveying member fetched from a deposed leader, and the slice was over a lease period late. Meanwhile the source cut those entries, and a second attempt brought its new base. The late slice
then contradicted a chosen entry, and the member stopped as diverged. Two attempts of one survey can have the same epoch and the same boots, so nothing told their slices apart.

A slice with entries that starts below the chosen point is now ignored, like a lost message. No answer to a current fetch starts there, so a log that has diverged is found as before.
The test is `a_late_slice_that_starts_below_the_chosen_point_halts_nobody`, among the simulator's scripts. It failed before the fix.

**A second case** was left by that fix, and found by its author: a late slice that starts exactly at the chosen point looks like that of a log which has diverged there.
A fetch now names the asker's chosen point, and the answer echoes it. An answer is ignored if that point has moved since. Unlike a number for each attempt, that needs no state, and covers
two answers to one duplicated fetch too. `a_late_slice_that_starts_at_the_chosen_point_halts_nobody` failed before.

**Cost.** An added field in `Fetch` and one in `Fetched`. A source of an earlier build echoes nothing, so the second case is mended only once that member is upgraded.
