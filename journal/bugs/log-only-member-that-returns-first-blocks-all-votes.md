# A log-only member that returned first blocked all votes

**Found by** reading the rules for votes, and shown by an independent test.

**Problem.** Four full and three log-only members lost three disks. If the log-only one came back first, none of the three regained its vote.

**Cause.** Its old vote was taken, which left six voters, and [it got no new one](log-only-member-never-regains-its-vote.md) for want of copies. With too few copies, a vote is taken only from an odd number of voters, so the two others were stuck behind it.

**Fix.** The same. It gets its vote, and the others follow one at a time.

**Cost.** None was measured.

**Tests.** `fixed-bugs/log-only-member-that-returns-first-blocks-all-votes.py`, and the simulator's story `three_of_seven_regain_their_votes_whichever_returns_first`.
