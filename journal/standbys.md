# Standbys

**The problem.** A member 70 ms away got a vote like any other, and then slowed every commit as soon as a near one was down.

**A standby is a learner that stays one.** The leader already sends learners the log without waiting for them, and paces only for voters. So catching up, rebuilding,
certificates and strong reads all came with it. The price is that the leader sends each standby its own stream, and that standbys count toward the nine members.
A second cluster that subscribes to the first would send one stream. But it would have another identity, and so could not answer for the old transaction IDs after a promotion. That was not built.

Three things would still have waited for one: the survey of an even number of voters, which asks learners too; the continuous comparison, which lines all stores up at one position; and a store
in doubt of its accounts. All three leave standbys out. So a standby's rows are compared only by `synod verify`.

In one run of 15 s on a crowded machine, with PostgreSQL at 300 payments a second and a round trip of 80 ms, the standby was 88 to 142 ms behind, and took writes 2.4 s after the command to promote it.
[Separate machines](separate-machines.md#a-standby-at-80-ms) have its lag at the top rate, and what it adds to the primary's p99.

**Promotion is a [forced recovery](force.md),** which already gives a vote to every member that it keeps. A separate command would have been the same steps under a name that hides the loss.

**Stranded transactions are read from files.** Asking the old members would need them running, and a whole region that runs again has a majority, and serves.
The command walks back from the end of an old log to the last position that the new cluster's epoch table gives to the same epoch. Positions alone would not do, since they are used again.
It cannot tell whether the last entries were chosen, because a log node saves that only now and then. It lists them, which errs on the side of showing too much.
