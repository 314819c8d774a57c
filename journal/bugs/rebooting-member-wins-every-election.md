# A member that kept rebooting behind a thin link won every election

In the simulator's seed 300000100585, one member of five rebooted every second and had a link of 4 kB/s. Nothing was committed for over 3 s. The simulator found it.

It had led, and alone held some unchosen entries. So each candidate whose first majority included it fetched from it, and was still waiting when that member stood itself.
A leader with such a link blames itself, and candidates then do without its log. But this one never lived long enough for that, and each reboot erased what it had measured.

A candidate that fetches from a leader which has since restarted now goes on counting promises. Once it has a majority without that member, it adopts that majority's highest log instead.

**Why that is safe.** The second count uses the candidate's log as it is then, with whatever it has cut and fetched, and the voters of the highest log in that count. It has cut only what the first majority's
highest log contradicts, so nothing that is or can be chosen. The others have promised, so their logs stand still. A candidate that timed out there, and stood again without hearing the first source, would
count just the same. Late slices from that source are ignored, and the candidate still waits for its own promise to be saved.

The tests are `a_member_that_keeps_rebooting_behind_a_thin_link_does_not_keep_the_others_from_leading`, which was expected to fail, and two scripts in `slow_links` about a restarted leader.

An attack added the scripts in `fetches`: a turn after a cut and after each slice, a late slice, a change of members in the fetched part, and a slow disk at the candidate. Those found nothing.
It did find [an older loss in the same code](fetch-from-an-old-disk-cuts-a-commit.md), and that the model check never reached the turn, since it dropped promises that came so late. It now delivers them.
It then passed at nine bounds, the largest `--led --elections 1 --appends 1 --crashes 2`, with 39,265,358 states. Six of those are among the seventeen of `make model`. The other eleven were not run again.

Such a member can still win an election in which it stands first.

**Cost.** A transaction that only a restarted leader holds is now aborted in some failovers that would have committed it. Its client had no answer yet. No message or format has changed.
