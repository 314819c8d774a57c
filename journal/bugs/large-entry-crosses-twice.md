# A failover in a very large commit took up to 19 s

The primary crashed in a commit of 140 MB that only some followers had. Over links of 20 MB/s one crossing takes 7 s, and the failover took up to 18.8 s. If the only holder's link was blocked, it took up to 18.9 s.
Who found it was not recorded.

The entry crossed twice. A candidate that lacked it began a fetch, and gave up. The holder then led, and sent it again behind that fetch. Now a holder that is asked for an entry of 4 MB or more
stands itself, once, unless it is sick or barred.

A leader also judged its links by how often leaders had failed. So the first gave up on a slow link too soon, and a later one on a blocked link too late. Now it allows half as long again as
its followers' rehearsals show that they would need. Earlier failures make it more patient only if one was another member's.

The tests are `slow_links::a_failover_ends_in_time_though_one_crossing_of_the_last_entry_takes_most_of_it` and
`slow_links::a_leader_whose_links_are_blocked_hands_over_in_time_beside_the_largest_entry`. This was not tried on real processes.

**Cost.** After such a crash the holder may become the primary in place of the successor. A leader whose links become blocked in a commit of 140 MB notices that about 2 s later.
An entry that is not known to be chosen must still cross once, so a link that needs over 10 s for it holds up a failover for that long.
