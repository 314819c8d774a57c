# A sole voter went on from an old disk, without a vouch

A sole voter sent a learner the record that gave it a vote, crashed before its own write, and went on alone. When its disk later went back,
its survey took the learner's log, which showed two voters, for everybody's answer. The cluster went on without the commits in between. A reviewer of the log found it at da5c29de.

A sole voter now lets no entry leave, to a follower or in answer to a fetch, until it has synced the record that gives the second vote.
So any log that shows two voters proves that the first has stopped deciding alone.

The test is `disks::a_sole_voter_shows_nobody_a_second_vote_before_it_has_saved_that`, among the simulator's scripts.

**Cost.** Growing from one voter to two takes two syncs in a row instead of side by side, once.

An attack read the other ways for that record to leave, and found none. Entries leave only in `Accept` and `Fetched`, a restarted process syncs what it has found, and a
promise or a survey's answer describes the log but is never stored. A force does not wait for the sync, but is refused while a sole voter can vote.
