# A failover waited for chosen entries to cross a slow link

One follower of three had a link of 2 MB/s, and the primary crashed after a burst of 30 MB. Writes stopped for 11 to 12 s. A reviewer of the log found it at da5c29de.

The new leader's epoch record queued behind all the chosen entries that this follower lacked. Now, until that record is chosen, such a follower gets one slice at a time.
After one lease period, or at an entry of over 1 MiB, it is sent the base, and fills the hole later. It does not skip at once, since a skip takes ten syncs, and its disk may be what is slow.
If a candidate lacks over 4 MiB of chosen entries, their holder stands in its place, or else sends it the base.

The test is `slow_links::a_failover_does_not_wait_for_chosen_entries_to_cross_a_slow_link`. On real processes the same case took 2.0 s, in one run.

At first every candidate that lacked over 1 MiB was sent the base. An attack froze the primary when its successor was 3 MB behind. That member got the lease with a hole, asked the frozen one for it,
and lost the lease again: writes stopped for about 3.4 s, and for 0.7 s before the fix. Now two runs took 0.7 and 1.2 s. The test is `slow_links::a_candidate_that_lacks_chosen_entries_does_not_lead_with_a_hole`.
The attack also crashed the only running holder while a follower filled its hole, and brought the first primary back. All rows arrived.

**Cost.** Followers and candidates skip in more cases, and a store waits for its log node to fill the hole, for 2 s more if that asks a frozen peer first. Entries that are not known to be chosen must still cross.
