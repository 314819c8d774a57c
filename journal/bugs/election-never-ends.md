# Four healthy members of five never elected a leader

The primary failed in one large commit that two followers had and two lacked. If fetching it took over a lease period, as 40 MB do at
20 MB/s, the same candidate tried every 4 s for ever. A fetch has one lease period, its late answer is thrown away, and all members back
off alike, so those who held the entry never had a turn.

A member whose fetch has failed now stands after all others, until it has that log or everybody has had a turn. That alone was not enough.
With links whose delay follows a message's size, the holder then led, but resigned before the entry had crossed, and so did each leader
after it. So a leader that inherits over 4 MB now waits longer for them, for each earlier leader whose epoch record is still unchosen.

The tests are in `slow_links`, among the simulator's scripts. They try every set of holders, with three members and with five. The random
seeds still delay a message without regard to its size, since their entries are tiny.

**Cost.** After a failed fetch, a member stands about a third of a lease period later. A leader whose own link is blocked takes longer to notice
that, if others have just failed with the same large entries. The entry may cross a link twice: in the scripts a failover took at most
7.6 s with 140 MB at 40 MB/s, but up to 18.4 s at 20 MB/s. Only a lower limit on a transaction would mend that.
