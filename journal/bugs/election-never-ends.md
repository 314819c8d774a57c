# Four healthy members of five never elected a leader

The primary failed in one large commit that two followers had and two lacked. If fetching it took over a lease period, as 40 MB do at
20 MB/s, the same candidate tried every 4 s for ever. A fetch has one lease period, its late answer is thrown away, and all members back
off alike, so those who held the entry never had a turn. A reviewer of the log found it at da5c29de.

A member whose fetch has failed now stands after all others, until it has that log or everybody has had a turn. That alone was not enough.
With links whose delay follows a message's size, the holder then led, but resigned before the entry had crossed, and so did each leader
after it. So a leader that inherits over 4 MB now waits longer for them, for each earlier leader whose epoch record is still unchosen.

The tests are in `slow_links`, among the simulator's scripts. They try every set of holders, with three members and with five. The random
seeds still delay a message without regard to its size, since their entries are tiny.

An attack found that the fix held up a failover beside a blocked link. A holder whose bulk data went nowhere grew more patient with each of its own
failures, and the others let it go first every time. When the third member came back, writes waited for 30 s beside 5 MB, and for over 150 s beside 40 MB.
Now a leader hands over once it is slower than its followers have shown themselves to be, and one that has blamed its own network no longer goes first.
The test is `slow_links::a_leader_whose_links_are_blocked_hands_over_soon_though_it_has_failed_before`. In twelve timings of that return for each size, writes
waited for up to 2.1 s beside 1 MB, 5.4 s beside 5 MB, 7.0 s beside 40 MB and **18.9 s beside 140 MB**, where a blocked link looks like a slow one for that long.

**Cost.** After a failed fetch, a member stands about a third of a lease period later. A leader whose own link is blocked takes longer to notice
that, if others have just failed with the same large entries. The entry may cross a link twice: in the scripts a failover took at most
7.6 s with 140 MB at 40 MB/s, but up to 18.8 s at 20 MB/s. That and the 18.9 s are [mended since](large-entry-crosses-twice.md).
