# A failover waited for chosen entries to cross a slow link

One follower of three had a link of 2 MB/s, and the primary crashed after a burst of 30 MB. Writes stopped for 11 to 12 s.

The new leader's epoch record queued behind all the chosen entries that this follower lacked. Now, until that record is chosen, such a follower gets one slice at a time.
After one lease period, or at an entry of over 1 MiB, it is sent the base, and fills the hole later. It does not skip at once, since a skip takes ten syncs, and its disk may be what is slow.
A candidate that lacks over 1 MiB of chosen entries is sent the base too.

The test is `slow_links::a_failover_does_not_wait_for_chosen_entries_to_cross_a_slow_link`. On real processes the same case took 2.0 s, in one run.

**Cost.** Followers and candidates skip in more cases, and a store waits for its log node to fill the hole. Entries that are not known to be chosen must still cross.
