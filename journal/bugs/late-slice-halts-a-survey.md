# A late slice halted a sound member

This was shown in the simulator, and not played on real processes. No commit is lost.

A surveying member fetched from a deposed leader, and the slice was over a lease period late. Meanwhile the source cut those entries, and a second attempt brought its new base. The late slice
then contradicted a chosen entry, and the member stopped as diverged. Two attempts of one survey can have the same epoch and the same boots, so nothing told their slices apart.

A slice with entries that starts below the chosen point is now ignored, like a lost message. No answer to a current fetch starts there, so a log that has diverged is found as before.
The test is `a_late_slice_that_starts_below_the_chosen_point_halts_nobody`, among the simulator's scripts. It failed before the fix.

**Cost.** None is known. No message or format has changed.

**What is left.** A late slice that starts exactly at the chosen point looks like that of a log which has diverged there. Telling them apart needs a number for each attempt in `Fetch` and `Fetched`,
which was not tried. `a_late_slice_that_starts_at_the_chosen_point_halts_nobody` is expected to fail.
