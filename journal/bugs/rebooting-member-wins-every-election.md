# A member that kept rebooting behind a thin link won every election

In the simulator's seed 300000100585, one member of five rebooted every second and had a link of 4 kB/s. Nothing was committed for over 3 s.

It had led, and alone held some unchosen entries. So each candidate whose first majority included it fetched from it, and was still waiting when that member stood itself.
A leader with such a link blames itself, and candidates then do without its log. But this one never lived long enough for that, and each reboot erased what it had measured.

A candidate that fetches from a leader which has since restarted now goes on counting promises. Once it has a majority without that member, it adopts that majority's highest log instead.
Any majority holds every chosen entry. This takes no timer, so the model check explores it.

The tests are `a_member_that_keeps_rebooting_behind_a_thin_link_does_not_keep_the_others_from_leading`, which was expected to fail, and two scripts in `slow_links` about a restarted leader.

Such a member can still win an election in which it stands first.

**Cost.** A transaction that only a restarted leader holds is now aborted in some failovers that would have committed it. Its client had no answer yet. No message or format has changed.
