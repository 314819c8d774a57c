# One runtime for engines

Renewing, pipelining, pacing, throttling, following, rejoining, checkpoint transfer, verify and health were written against
the row store's own types. The two other engines written so far showed what that costs. The first guestbook had a loop of its
own, with no pacing, no fences and no rebuild. A throwaway MariaDB provider had a third, which paced by a fixed count of
positions and never reported anything as flushed. Every such copy would have had to find the bugs in
[bugs-replica](bugs-replica.md) again.

## Where to draw the line

Only the last option was built. The others were reasoned about, and nothing here was timed.

| option | for | against |
|---|---|---|
| A kit of parts (pacer, watchdog, transfer), and each engine writes the loop | Fits any engine | The order of the steps is the hard part, and would still be written twice |
| The runtime sequences: `commit(bytes).await` | The smallest trait | The row store takes its position, checks the schema and queues its unchosen versions under one lock. A second sequencer adds a lock and a waiter to every transaction. MariaDB's threads block instead of awaiting, and how they are woken is its limit on speed |
| The runtime is a process of its own | It outlives a restart of the engine | Another hop for every commit, and a renewal that no longer shows that the commit path lives |
| **The engine sequences, and the runtime takes batches through generic traits** | Sessions run none of the runtime's code to commit. The row store's `PrimaryTerm` had this shape already | Each engine writes its own sequencer: about a hundred lines in the guestbook |

So the commit path gained no allocation, lock or dynamic call: the pipeline makes the same calls, once a batch, through a
newtype. The messages on the store port and the files on disk are unchanged too.

**The binlog is a trait of its own**, with `NoBinlog` for engines that have no tail to cut. It could have been hidden inside
`take_batch`, but it would then be written before the batch is sent, and the rule that a store rejoins before anything else
would have been left to each engine.

**The runtime owns the folder.** An engine only opens and closes a path. Setting damaged or diverged rows aside and installing
a checkpoint are renames whose order matters in a crash, so they are written once.

**Verify is split at the row.** Agreeing on a position and halving a range need only opaque keys. An engine hashes a range.
The second engine found a hidden assumption at once: verify opens by asking for position 0, and relied on the row store to
answer that it had passed it. The guestbook can show any old position, so three guestbooks "held the same 0 rows". The runtime
now refuses a position that the engine has passed, and the example checks the count.

## How MariaDB would map

This is reasoning from a prototype of a wsrep provider, in which the runtime would live inside the server. It has since been
built, and [mariadb](mariadb.md) says what came out differently.

| method | MariaDB |
|---|---|
| `open` | Take the position that `--wsrep-recover` found |
| `apply` | Queue the write sets for the applier threads, and wait only if the queue is full. They run in parallel and commit in order |
| `applied`, `wait_applied` | The last position through `commit_order_leave`. `sync_wait` is `Runtime::wait_latest` |
| `written` | The default. An ordered commit that is stuck then costs the lease |
| `flushed` | The position sampled with the last LSN that InnoDB has flushed. It may be far behind `applied` |
| `failed` | A row error in an applier is `Diverged`. A DDL marker beyond the recovered position makes `open` give `Corrupt` |
| `promote`, `take_batch`, `next_batch` | `certify` pushes its write set on a `BatchBuilder`, and parks its thread |
| `chosen`, `settle` | Unpark the threads, which then commit in order. Those beyond the closing get `WSREP_TRX_FAIL` |
| a term dropped unsettled | `WSREP_CONN_FAIL`. The transaction rolls back, and returns through `apply` if it was chosen |
| `fence`, `throttle`, `depose` | State beside the builder, which `certify` checks under the same lock |
| `Binlog` | `NoBinlog`: nothing unchosen is ever committed |
| `checkpoint` | `mariadb-backup --backup`, and `--prepare` on the donor |
| `close`, and the next `open` | Stop applying. The runtime renames the folders, and the second `open` ends the process, so that it is restarted on the new one |
| `snapshot_at` | Hold the commit order at that position just long enough to start a consistent snapshot |

Commits that are released by `chosen` finish after it returns, so the next subscription can start below them. That is why
`apply` must skip what it already has.

## What an engine that goes wrong found

A guestbook that fails on demand (`tests/contract.rs`) found four things that the row store had hidden.

| what | why the row store never showed it | now |
|---|---|---|
| `wait_latest` watched the store's current engine, so after a repair it vouched for a session's read of the replaced rows | The SQL layer checked its admission afterwards | The waits take the admission |
| An engine that could not apply one transaction replayed the log up to it for ever, and kept every attempt: 4,643 folders in 5 s | Its rows are images, which always apply. A row error in MariaDB's applier would do it | Rows that diverge at the same tip again hold nothing new. They are removed, and a checkpoint beyond it is fetched. Stopping the store instead would have left one more folder at each restart. [Since overturned](disputes.md) for a record that does not fit |
| A panic ended the supervisor's thread and nothing else. The store kept its role, and `failed()` never returned | The `synod` binary aborts at a panic | The store stops |
| Setting aside an engine that had made no folder stopped the store | RocksDB makes one at once | It is made first |

Late commits held. In one run, with a guestbook that finished each commit 700 ms after `chosen` and never flushed, the lease of
500 ms moved 15 times. All 1,860 acknowledged lines were on all members, 4,883 strong reads saw theirs, and nobody diverged.

## What will not fit as it is

These are left for the engine that needs them, since only it can test them.

- `applied` is a whole `Tip`, and InnoDB stores only a position with the rows. The ID and the running checksum must be kept
  elsewhere, or the check that the rows came from this log needs another form.
- A long DDL statement stops `written` for more than five lease periods, and the watchdog would take that for a stuck disk.
- The watchdog probes the Tokio runtime that `start` was called on. That says nothing about MariaDB's own threads.
- An engine's settings come from the `[store]` table of the member's configuration, which has only the row store's.
