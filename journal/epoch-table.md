# Bounding the epoch table

**The problem.** The table gained a row at every election and lost none. It is part of the base, so it was also written to both
state files every lease period. It cannot simply be cut: it tells a former primary where its epoch was closed, and it is how two
logs are compared. With rows missing, the old lookup would have given the *oldest kept* row's position, and so called refused
transactions committed.

| option | |
|---|---|
| A file of its own, appended to | Ends the rewriting, but still grows, and still travels whole with every base. Not built |
| Keep the last 1,024 rows, always | Built (2aa2bcc), and **unsafe**: see below |
| **Keep 1,024 rows, and any more that a majority's stores have not flushed** | Stays |

**Who returns from before the table is told so.** `Closing` has a third case, `Forgotten`, so no caller can take it for a position.

- The stand-in empties its binlog, since its rows hold only what is chosen. Another engine gets `Error::Forgotten`.
- An outcome needs only an upper bound on the epoch's end, and the oldest row is one. So `committed` and `aborted` are unchanged.
- A log's chosen prefix cannot be compared, but Paxos lets no two chosen prefixes differ. Only a forced recovery does, and that
  shows in the epoch numbers themselves. If one lies in the forgotten stretch, the returning log is set aside and rebuilt.

**How it was checked.** No simulated run reaches 1,024 epochs, so the simulator was also built with three rows. It found four
bugs that the scripted tests had missed, and that would have waited years in production:

1. Seed 3: a late piece from the very start of the log was taken for a contradiction. The founding slot's epoch is always known,
   and the next one's was not.
2. Seed 39: `member force` summed up a log with its unchosen epochs, which pushed out the epoch of its own chosen point.
3. Seeds 454, 1485 and 2012, "too few copies": a returning member discards the entries that it does not know to be chosen, and
   one was a copy that the cluster counted on. I had thought of this, and wrongly judged that a thousand epochs would always be
   long enough to make another copy. Forgetting a row is trimming, and now waits for the same flush.
4. Seeds 8373 and 10344: after a forced recovery, *new* commits read `forgotten`. Our first guess was that the forced epoch's row had
   been dropped, and that the answer was merely cautious. It was the row in which a gap in the outcomes *began*. Without it the
   recovery was not recognised, so the gap waited for the members that were given up, until trimming had spread it over new
   commits. Any cluster that had seen 1,024 epochs could have met that.

With all four mended, seeds 0 to 29,999 pass with three rows. The size of the table is now a setting of the core, and one seed in four
draws three rows. Seed 175545 then showed that a recovery went unrecognised once its own row was the oldest or gone, so that a
member which returned after that cut the commits it had been given up with. Such a recovery now counts as having branched off at the
start of the log, and the member sets all its files aside. Seed 203871 had the same cause, and left new IDs `forgotten`.
`make test` also has scripts, and a real cluster that goes through a thousand switchovers.

**So the bound has a condition.** While a majority of the stores cannot flush, the table grows by a row an election, as the log does.

**Rewriting.** The table now comes first in the state file, so it keeps its offset, and a save writes only the 4 KiB blocks that
differ. Rewriting had also been mending damage at rest without anyone meaning it to, so one save in 1,024 still writes everything.

## One more, from seed 116033

A follower that skips keeps the entries that the leader's base bears out. It checked them from the front, and stopped at
the first whose epoch the base had forgotten. So it also dropped the entries *after* that one, which no store had flushed
and of which it was one of two copies. Only the check of copies could see this, in a seed with a table of three rows, after
16,000 others had passed. It now looks for the last entry that agrees, which vouches for all before it.

## And one from reading those fixes

A member that a recovery had *kept* could halt for good as diverged. It takes a crash just after the recovery, before the
chosen point is saved, and a return once the recovery's row is the oldest or gone. Two checks then disagreed. The one for
members that were given up looks at the log's last epoch, and passed it. The one for a base looks at the last *chosen* epoch,
found a recovery in the forgotten stretch, and failed it. Now an unchosen entry from after the recovery vouches for the chosen
ones. No seed had met this: the simulator restarts a kept member within a tenth of a lease period. A script in `forcing.rs` does.

We also read what happens to a cluster that was forced once, long ago. Every table that overflows later has an oldest row of a
forced era, so a gap in the outcomes that began before that row is given up at once if no voter has it, without waiting for
members that are away. That answers `forgotten` early for IDs older than the table, and never wrongly, so it stays.
