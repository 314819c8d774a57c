# Log-only members

**The problem.** A third copy of 2 TB is dear if it is only there to vote. But whichever minority is lost, the rest must be able to rebuild every chosen
transaction ([copies](copies.md)), and a log that has been trimmed rebuilds nothing alone.

**The kind is in the membership,** at format level 4. We did not infer it from a store that never attaches, since that looks just like a store that is down.

**Layouts.** Every majority needs a store, which as many full members as log-only ones would give. We demand more full ones than log-only ones. With two and two,
taking the vote from a lost disk leaves one store among three voters, so that layout could not be repaired in place.

**Trimming needed no new rule.** It already waits until a majority's stores have flushed, and a log-only voter has flushed nothing. So with two and one, nothing is trimmed
while a store is down. Trimming by the one store that runs would keep the disks small, but its loss would then lose data, although the other member was only switched off.
That mistake is planted as `LogOnlyHasFlushed`, for the simulator to catch.

**Changes of voters did.** Each waited for copies on half of the new voters. Three and two that have lost two full members have one copy, so no vote could ever have been
taken or given again, though only a minority had failed. Two changes are safe whatever the number of copies, and are now allowed beside log-only members:

- Taking a lost disk's vote from an odd number of voters. A majority keeps its size, so each new one was one before.
- Giving a vote to a member that holds a copy itself. A new majority either has that member, or holds an old majority.

Four and two that lose two disks at once still wait until an operator adds a member. A removal asks for copies on half of the voters that stay, where it otherwise asks for a majority.

**Only stores judge rows.** Disputes and comparisons count the voters that have a store. Counting all voters would leave a dispute between two stores open for ever,
with writes going on and no successor.

The simulator's seeds from 2.8 x 10^11 on draw five layouts. After every step it tries every majority against the real files, and checks that no standby votes or is the primary.

## A second look

It found that [one of two stores could be removed](bugs/one-of-two-stores-is-removed.md), that [a build waited for a standby](bugs/build-waits-for-a-standby.md), and that
[a hole hid stranded transactions](bugs/hole-hides-stranded-transactions.md). These held:

- The simulator catches `LogOnlyHasFlushed` at its third seed. It passes 12,000 mixed seeds, once its operator adds full members first after a force.
- A log-only member that is forced to go on alone, with a whole log, gives every payment to a new full member.
- On PostgreSQL, a commit that only the primary and a log-only voter had outlasts the primary, and a standby is promoted.
- A switchover to a standby or to a log-only member is refused. `member prefer` accepts both, and the lease stays.
- `member stranded` is right on a copy, and on a log that is trimmed before the fork. It fails on an empty folder, and on a missing, short or damaged file.

The two relaxed rules for votes, the survey without standbys and the wait for level 4 were only read.
