# A member that was a minute behind counted as ready

Just after a partition had healed, a member that was 60 s behind measured 0.1 s, and got the lease. Writes then waited until its store had applied that minute.
A member behind a slow link made the same mistake, for as long as the link was slow. It was known before, and a reviewer of the log showed it at da5c29de.

A follower dated each batch by its arrival. Now it notes when a heartbeat first showed that a slot is chosen, dates the batch by that, and counts what it
still lacks as lag. News that ends a silence of over a lease period is dated at the start of that silence. So is all news for a quarter of a period
afterwards, since the first messages may be stale.

The tests are `readiness::a_member_that_is_a_minute_behind_is_not_granted_the_lease` and `readiness::a_member_whose_entries_come_late_knows_that_it_is_behind`.

**Cost.** After such a silence, a member is not ready until its store has applied what was chosen in that quarter of a period too.
