# Disks that come back empty or old

## The problem

Paxos assumes that an acceptor never forgets. A commit is on A and B; A is down; B returns from last night's backup. B and
C are a majority, and go on without the commit.

## One remedy

A vote belongs to an *incarnation* of a disk, not to a member. A disk that is in doubt takes a new incarnation, which has
promised nothing and so can have forgotten nothing. It keeps its entries, catches up, and the leader moves the vote to it
through the log. The vote moves in two steps (take, then give), because `{A, B, C}` and `{A, B', C}` have majorities that
do not meet.

The alternative is to let the old identity recover its state from a majority. It is quicker and needs no membership
change, but votes that are still in flight make it subtle; see strict rejoin below. We use it only as a second line.

## Three ways to notice

| the disk is | noticed by |
|---|---|
| empty, damaged, or copied file by file | the node itself, when it opens the folder |
| rolled back block by block | *witnesses*: each boot announces what it began with, and peers remember and pass on how far earlier boots reached |
| the same, while everybody who knows better is unreachable | nobody, unless `rejoin = "strict"` |

The third row is a real limit. `without_strict_rejoin_that_one_case_loses_a_commit` in `crates/sim/tests/stories.rs` shows it.

Our first design for witnesses kept only the highest boot count and the highest mark. An old disk can hide from that: it
boots once more and promises a higher epoch, and now leads on both counts. So a witness also keeps what each boot *began*
with, and a sticky flag.

## Strict rejoin, and two holes in our first version

A restarted node takes over the highest promise and log of a majority of the other voters before it votes.

1. **It could wait for ever** (simulator, seed 110 at the time). One member loses its disk, another restarts, and waits
   for an answer from an identity that no longer exists. Now an answer from every *member* is enough.
2. **With five members it was not safe** (found by reasoning; the simulator had not hit it). B acknowledges an entry to
   leader A, is rolled back, and surveys C, D and E, who do not have the entry yet. Then C receives it. A counts A, B and
   C, but B has forgotten, and B, D and E can elect without it. Now a node answers a survey only after saving a witness of
   the new boot, and shows its witnesses with each vote, so C's vote cancels B's.

Both were mended in 98006e7. Strict rejoin is off by default, because with three members it means that a restart waits
for both others.
