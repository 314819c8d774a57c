# Rebuilding a store, and comparing stores

**Rebuilding.** At peak the log covers about an hour, so a store that was away longer needs a peer's rows: up to 2 TB,
hours of copying, during which either end may die.

- *Stream rows from a snapshot.* Any peer could continue any transfer, but only at the same position, which a snapshot
  cannot keep across a restart; and the receiver would have to compact everything again. Not built.
- *Copy the engine's files* from a checkpoint of hard links. Built (04d2cd0). Both ends keep it on disk under one random
  ID, so a transfer resumes at the byte after the death of either. The cost is that peers' files differ, so a lender that
  stays dead means starting over. The borrower waits for it about as long as fetching the same bytes again would take.

Each file is hashed from one disk to the other, including a part left by an earlier run. Old rows are removed only once new ones
are in place, so a rebuild needs room for both; we chose that over deleting what might be the last copy. Damaged rows take
the same path by becoming an empty store, which tries the log first and a peer second.

At first a rebuild did not look whether it had that room. It filled the disk, which stopped the store and left nothing to a log
node beside it. It now waits, before each file, until all that is left would fit, and status says so. Stopping only at the
reserve, as following the log does, would have kept the disk nearly full with half a checkpoint that is of no use.

**Those hashes say nothing of damage that the lender already had.** With one flipped bit in a replica's files, the borrower
installed them and reported them as flushed, so the cluster counted two copies where it had none. Its first scrub then threw
them away, which at 2 TB can be 17 hours later, and it went back to the same lender, since the primary is asked last. Now the
borrower reads the checkpoint through at full speed before it installs it, and goes on to the next lender if that fails. This
adds one local read of the rows to every rebuild; we have not timed it at scale. The lender finds out at its own next scrub.

Both ends report the checkpoint's position as needed, but the log's byte budget still wins. **A rebuild therefore never
finishes if more than `log.retention_budget` is written while it runs.** We learned how real that is from our own test,
which had a 4 MiB budget: the log passed the checkpoint during a one-second stall, and the transfer rightly started over.
That also showed that each such attempt left its predecessor's rows on disk (fixed in cafdbef).

A wrong guess: that trimming the log's files would force a rebuild. Six tests waited in vain for one, because a log node
also keeps 32 MiB of recent entries in memory, and the store simply caught up from there.

**Comparing.** `synod verify` needs all stores at one position while writes go on. It has since come to take [a new snapshot for each step](comparing-members.md).

- *A marker in the log*, at which each store takes a snapshot. Exact, but it needs a primary and makes a check into a write.
- *Hold the replicas* until the primary has named its position. Exact, but a check that hangs would then stall them.
- *Aim ahead.* Ask all for a snapshot at a position that none has reached; aim further if one has passed it, and fall
  back if writes stop short. Built. It pauses nobody, and needs no primary. It could in principle miss for ever; the test
  runs it 20 times in a row under load.

The stores then hash 32,768 rows at a time side by side, and a stretch that differs is halved until one row is left. No
row crosses the network but that one.
