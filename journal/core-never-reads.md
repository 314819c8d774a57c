# The core never reads the disk

## The problem

A follower may be one batch behind or 30 GB behind. If the core serves both, it needs asynchronous reads, a read cache, a
snapshot state for each follower, and a rule for damaged entries. All of that lands in the one piece of code that must be
small enough to check exhaustively. And a far-behind follower is then no use as a voter until it has everything, so
losing the primary in the meantime stops writes for as long as the catch-up takes.

## The options

Only the second was built. The first was dropped on paper, for the reasons above.

1. *The usual way.* The leader reads old entries back and replicates them in order.
2. *Two layers.* The core holds the unchosen entries and a 32 MiB window of chosen ones. Anyone behind the window is
   sent a **base** and accepts at the tail at once. What it skipped is a **hole** in its history, which a background task
   fills from any peer's files.

## Why the second

Chosen entries need no consensus: any copy with a good checksum is the right one. So everything about them can live
outside the core, and one mechanism serves four cases: a lagging member, an empty disk, a trimmed log and a damaged file
are all holes. A member votes again one round trip after it returns, however far behind it is.

The same reasoning put outcomes outside the base. A day's IDs can be hundreds of MB, and a base has to fit in one message
and be saved every second.

## What it costs

- A node can vouch for slots that it does not hold. They were chosen by others, so no decision rests on it, but for a
  while those entries have one copy fewer than the node count suggests. That is why a *new* disk gets no vote until its
  history is whole: otherwise replacing disks one after another could leave an entry with no copy at all.
- A follower that is slower than the window for long skips again and again, and does its catching up through holes.

## A wrong guess

We expected to need a second base, at the start of the window, to compare logs below it. The epoch table already gives the
epoch of every slot there has ever been, so two logs can be compared anywhere for free. It also gave us the check that
stops a member whose history was given up by `synod member force`.
