# A primary that was frozen for just over half of the time kept the lease

In a seed of the simulator, the primary's store froze for 600 ms of every 1,100. That is too short to end the lease, and commits paused for 11.6 s of 20. The simulator found it.

A wait that is reported afterwards counted for half a period at most, so that one long pause would not make a member sick. These freezes then
seemed to take less than half of the time. Now a wait counts in full if another of half a period or more came within two periods before it.

The test is `a_primary_whose_store_is_frozen_for_just_over_half_of_the_time_hands_over`, with the same seed.

**Cost.** Two such stalls within two periods can now cause a handover, if a majority has shown that it would do better.
