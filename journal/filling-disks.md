# A filling disk slows writes before it stops them

**The problem.** Nothing held writes back. A log is trimmed only up to what a majority of the stores have flushed, so with
two stores of three down every log grew until its disk was full, and then its process exited. This was found by reading.
Five tests on 64 MiB file systems then showed it: in four a process stopped, and in the fifth a client was left with 1180,
because the follower that the majority needed died under its commit.

**Where to refuse.** Only the last of these was built; the others were ruled out by reasoning.

| option | why not, or why |
|---|---|
| The log turns batches away | They are sequenced already, so their clients wait, and the primary loses its lease as "stuck". The next epoch's record needs the same disk, so strong reads would stop too |
| The primary stops sending, as it does for a slow successor | The same: up to a sixteenth of its memory is sequenced and in doubt before anyone is refused |
| **The primary admits commits before sequencing them** | A refusal is true and immediate: 1040, nothing was done. The log never refuses, so elections, reads and trimming go on in the reserve |

**Whose disk counts.** The primary's store, the leader's log, and the roomiest majority of live voters. Taking the fullest
follower would let one member stop the cluster. Ignoring that follower would let it run into a failed write, and a process
that exits cannot trim. So the leader sends it no entries until it has room; to Paxos it is only slow.

**How much to slow.** The rate is the headroom divided by 30 s, with a floor of 256 KiB/s. A percentage of the disk was the
obvious trigger, but 10% of 4 TB is hours at peak and 10% of a small disk is seconds. A rate that follows the headroom needs no
trigger, and costs a roomy disk one comparison a commit. Without the floor, writes would crawl and never be refused.

**Measured** once, at 6922612, on a busy machine: three members on one 256 MiB file system, two stores killed, 10,000 payments
a second offered.

| second | 1-16 | 18 | 22 | 26 | 30 | 33-39 | 41 on |
|---|--:|--:|--:|--:|--:|--:|--:|
| payments/s | 10,000 | 5,547 | 3,374 | 2,146 | 1,310 | 977 | refused |

Writes were also refused for 0.6 and 0.7 s, in seconds 24 and 32. That is most likely the store's compactions, which need
room for a moment; it was not traced. All 215,102 acknowledged payments were there.

**That run also failed.** When the two stores were started again, their rows needed more than the shared reserve. They took all but
1 MiB of it and exited, which nearly stopped the log nodes too. Now a store that is catching up waits at half of the reserve, as a
log that is filling its holes does. That keeps everyone up, but it makes no room: such a cluster stays refused until it is given some.

**A wrong guess.** The first test took the room away under load, and expected to see writes slowed. News of a follower's disk
takes up to a fifth of a lease period to reach the primary, so a sudden loss goes straight to refusal, and the reserve absorbs
what was in flight. The test now takes the room away first.

**One full disk stopped the cluster.** At first the primary kept its lease while it refused writes, although the other two
members had room. That was worse than the crash that it replaced, which caused a failover. Now stores report whether they are
full, and a primary that has to refuse hands over, but only to a member with room on both of its disks, and only if a majority's
logs have room. So the lease does not go round in circles when all are full.

**Limits.** A primary that is only slowed does not hand over; the runbook says when to. A paused follower that the majority comes to need is sent up to 32 MiB, which a
reserve smaller than that (a disk under 256 MiB) may not hold.

## Space that is already spoken for

Free space says nothing of the rows in a write buffer, or of the copy that a compaction makes. The
reserve was meant to cover them, but it is 1 GiB or an eighth of the disk, and they can be more. Four tests on a
64 MiB file system showed what happened.

| test | before | now |
|---|---|---|
| A replica has 10 MiB free, and a write buffer of about 15 | The flush failed, and the store exited | It stops applying, and status asks for room |
| A replica has 24 MiB free, and gets 20 MiB of rows | The compaction filled the disk | The same as above |
| A primary has 2 MiB of headroom, and never flushes | No write was refused in 90 s | Writes are slowed, and then refused |
| Something else takes the last byte | The store exited | It serves nothing, and waits |

In each case the store now goes on by itself when it is given room. **One number does the first three:** the engine says how much
space is *pending*, and that counts as used wherever free space was already consulted. A checkpoint is
checked in the same way: before each of its files, all that is left of it must fit.

The other options were reasoned about, not built.

| option | why not |
|---|---|
| A larger reserve | What a compaction needs grows with the data. No constant suits both 64 MiB and 2 TB |
| Pause compactions when room is short | Compaction is what returns the space of a dropped table, so a full disk would stay full |
| RocksDB's `SstFileManager`, with a limit | The Rust binding does not offer it. It would hold compactions back too |
| After a failed flush, wait for RocksDB to resume by itself | Reads would go on, but every caller of the engine would have to retry, and it serves no other engine. Closing and reopening is the path of a crash, which the fault runs cover |

**Wrong guesses.** We expected the compaction to stop the store, and its test passed on the old code. RocksDB treats that as
a soft error, and goes on. But its own log showed that the disk had been full to the last byte, which stops a log node beside
it, so the test now reads that log. And the first estimate took RocksDB's size of the write buffer as it came. That includes
a filter, which is never written: an empty store with 1 GiB of memory refused every write at 2 MiB of headroom.

**The price.** A store of less than 4 GiB can fill only half of its disk. While a compaction runs, its output counts twice, so a
nearly full primary may refuse writes for that long. The 4 GiB is three compactions of eleven files, and is an estimate that no
test reaches; a backlog in level 0 can need more. A log node or a binlog that finds no room at all still exits, and so does a
store that starts on such a disk, or that loses its last room in the middle of a checkpoint's file.

## What else could grow

| | bound |
|---|---|
| the epoch table | [1,024 rows](epoch-table.md). It had none |
| `log.out`, `store.out`, `router.out` | 16 MiB and one older file. They had none; under systemd the journal bounds them |
| [spare segments](deleting-files.md) | four, within the retention budget |
| deleted files that are still being freed | 32 for each process, and an eighth of the free space |
| the binlog | two files of 16 MiB, and what is not yet chosen |
| outcomes | `outcome_retention` |
| checkpoints on loan | one for each member, dropped after ten idle minutes |
| `store/retired/`, `store/incoming/` | removed whenever the store has good rows again |
| `diverged-*`, `*.removed-N`, `*.lost-N` | **none, on purpose**: each may hold the only copy of a commit, and is the operator's to remove |
| witnesses, barred IDs, open questions, link and binlog queues | a constant beside each |

## Log that is kept as a courtesy

Decided on 2027-01-05, and it holds: log that is kept only for a member that lags yields to the store's reserve and to the rate of writes.

It used to take half of what the log could use. The log did not know of the room that a store on the same disk counts as used, so with a
dead replica a 512 MiB disk refused writes to rows that did not grow. A smaller share than half would only move that to another size of
disk. Now the store reports what it needs free, and the log leaves that, and twice the headroom at which its present rate would be slowed.
The factor matters: a slowed log grows by exactly a thirtieth of the headroom a second, so with a factor of one it would never yield.
A lagging member pays with a rebuild. An archive cannot be rebuilt, so its entries keep the old limit.

At first the rate was that of the last second, and `retention_minimum` yielded to it too. On a fast machine a burst of 48 MiB then asked for more
than a disk of 1 GiB, and the log was trimmed to nothing, which would strand every binlog reader. The rate is now the lower of the last second's and
an average over 30 s, so a burst asks for twice its size. The minimum yields only to the store.
