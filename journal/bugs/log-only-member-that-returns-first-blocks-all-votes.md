# A log-only member that returned first blocked all votes

**Found by** reading the rules for votes, and shown by an independent test.

**Problem.** Four full and three log-only members lost three disks. If the log-only one came back first, none of the three regained its vote.

**Cause.** Its old vote was taken, which left six voters, and [it got no new one](log-only-member-never-regains-its-vote.md) for want of copies. With too few copies, a vote is taken only from an odd number of voters, so the two others were stuck behind it.

**This is open.** The same attempt mended it, and was undone when an independent test of the fix lost a commit.

**Tests.** `known-bugs/log-only-member-that-returns-first-blocks-all-votes.py`.
