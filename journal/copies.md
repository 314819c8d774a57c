# A vote is not a copy

## The problem

Five members, of which 4 and 5 had been down. They came back, skipped to the end of the log, and voted at once, as
[they should](core-never-reads.md). An operator removed 2 and 3, which was accepted because everybody was alive. Then
member 1 died: one of three. At 5b3795b the two survivors had applied 24 and 26 of 1,305 transactions, could get no
more, and status said of both that they needed no help. Growing to five and shrinking again did the same.

Paxos was not at fault. Skipping and trimming both lean on *other* members holding the past, and a change of voters
replaces those others. The one guard, a flag that said "my history is whole", meant "whole beyond what a majority's
stores have flushed". That was the majority about to be dissolved.

## The invariant

Whichever minority of the voters is lost, the rest can rebuild every chosen transaction from their logs and flushed
stores. A member holds a *copy* if it could do that alone. [copies.rs](../crates/log/paxos/src/leader/copies.rs) keeps it,
and the simulator [checks it](../crates/testing/sim/src/simulation/copies.rs) after every step, with arithmetic of its own.

## Options

Only the last was built. The others fell to counterexamples on paper. The races among those are now scripts, in
`crates/testing/sim/tests/scripts/copies.rs`.

| option | why not |
|---|---|
| Check in `synod member remove` | Votes also move by themselves, and a survey is out of date by the time the order arrives |
| Give no vote until the member's store is rebuilt | It does not help a voter that skipped. And at 2 TB a cluster would be one failure from stopping for hours, where a log node alone can vote within seconds |
| Let the membership record be chosen only by voters that hold a copy | A new leader inherits the record, and would have to wait for a rebuild before it could open its epoch |
| Propose when the leader's last reports show enough copies | It is wrong, unless the reports also cover the trimming that has been allowed and the entries chosen since. And then it is right, but under load it may never come true |
| **The same, and the leader lets the copies draw level** | Kept |

Drawing level has two steps. While enough of the new voters lack only a flush, trimming stays at what they have flushed.
Then the leader chooses nothing more until they have accepted all that is chosen. That pause is a round trip, and ends
after two heartbeats if they fall silent.

**How many copies.** A removal asks for a majority of the remaining voters. A vote that moves to a new disk asks only for
what the invariant needs, which is one fewer for an even number of voters. Otherwise a member with a new disk would wait
for its vote for as long as another member's store was down, just when that vote is most wanted.

**Outcomes count.** A node that skipped is no copy until it has saved the IDs of the hole, or a shrunken cluster could say
only "forgotten". If a majority has been asked and none has them, it counts all the same: that takes more failures than
the cluster promises to survive, and must not also keep the dead member from being removed.

## Making the simulator see it

It ran none of this code. Trimming, filling and outcomes were written against tokio's clock and real sockets. We could
have turned them into state machines, like the core. Instead they stay plain async code, in a crate of their own, and take
time, disk work and connections from a small trait. The simulator polls those futures itself, in under 300 lines.

A seed now costs about 7,200 steps, against 5,800. In 5,000 seeds there were 51,616 trims, 914 stores rebuilt and 866,070
lookups (01a83b2). Each part of the fix was then taken out in turn:

| taken out | first seed that fails, of 5,000 | a script or unit test fails |
|---|--:|---|
| the check on changes of voters | 342 | yes |
| waiting for the stores to flush | 4,080 | yes |
| waiting for the logs to draw level | none | yes |
| trimming by a majority's flush, not by one store's | 14 | yes |
| saving outcomes before trimming | 7 | not tried |
| no vote with holes | none | yes |
| outcomes as part of a copy | none | yes |
| eight smaller rules, such as ignoring an overtaken acknowledgement | not tried | yes |

"No vote with holes" is no longer needed for the invariant, since the other voters' copies are counted. It stays, because
a member that returns empty is promised to catch up before it votes.

## What else turned up

- **A store that waited for ever** (seed 94). With three of five members up, a store behind the trim point would fetch a
  checkpoint only on word that a majority had flushed what it lacked. It was itself the third of that majority. Trimming
  stopped too. Now it is enough that a majority's logs lack the entries. Our first guess, that dialling the dead peers
  took too long, was wrong, though it was worth mending.
- **`member replace` never ended on a trimmed log.** A new leader has not heard what a dead member needs, and assumes
  everything. So every node counted the trimmed past as missing, and status showed healthy members "filling" their logs for
  good. What no peer can supply, and stores have, no longer counts.
- **A silent store went on counting** towards trimming, with what it had last reported. Its disk may be gone, so now it
  counts for nothing.
- **Status took a follower with a stuck disk for a copy.** It answers heartbeats, so it was assumed to have whatever was
  chosen since it was asked. With another store down, status said that the data survived one more failure, when it was whole only
  on the primary. That is now assumed only while no log has been trimmed beyond the follower's end.
- **A distant member never counted under load.** Keeping up meant having what was chosen at the last heartbeat, which a
  member more than 50 ms away never has. It got no vote, and a removal that needed it waited until the load stopped. Simply
  allowing six heartbeats gave a vote to a disk that had just stalled, which a script caught. So the six are allowed only to a
  follower that has accepted something within the last two. Beyond a quarter of the lease period, the lease must be lengthened.
