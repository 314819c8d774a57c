# Large transactions: sent ahead in parts

**Problem.** A transaction may change 100,000 rows or 64 MiB, and with its before images that is a record of 128 MB. It was
one entry of the log. Everything behind it waited while it was copied and checksummed under the sequencer's lock, sent,
and synced, and then it filled the backlog, so commits also waited for RocksDB to write it. The aim: others wait at most 50 ms.

`synod load --rate 10000 --connections 1000 --payment double-entry --large-transactions ROWS --large-transaction-bytes BYTES`
repeats such a transaction, back to back, beside the payments. The slowest payment is the delay. With 100,000 rows and
64 MiB it took 2,013 ms, and half of all payments took over 690 ms.

## Designs

No tuning lets 128 MB pass in 50 ms, so the transaction has to be cut up. Only the last of these was built.

- *The log cuts it up.* Positions are given in the order of sequencing, so later commits would still wait for its last piece.
- *Send the rows around the log*, store to store, and log only a reference. Then a commit is safe only if a majority of
  stores has the rows: a second replication protocol, and a log that no longer holds everything.
- *Stream parts while the statements run.* COMMIT would be quick, but a rollback of a statement or an idle client would
  cost log, and stores would hold unfinished work for minutes.
- *Apply each part to the rows, hidden*, and flip a flag at the commit. Every read would pay for a check of visibility.
- **Send the finished record in parts at COMMIT, and then a small commit record** (c90fa8a).

A part is an ordinary transaction to the log, with a position and an ID, and changes no row. It is a slice of the record's
bytes and not a group of rows, because one row can be 64 MiB. The transaction keeps its locks until its commit record is
sequenced. That record has the client's ID, so fencing and outcomes are as for any commit.

| what if | then |
|---|---|
| the commit fails or is cancelled | the primary logs that the parts are abandoned |
| the primary dies | stores drop unfinished parts when they see the next epoch. The client's ID was never sequenced |
| a store restarts, or is rebuilt from a checkpoint | parts are written to RocksDB with the position, under keys that no row has, and are read back at the start |
| the log is trimmed | nothing special, for the same reason |
| `verify` | it compares tables, which hold nothing of a part |
| `tail` | a part is a line with no changes. The commit has them all; if `tail` started after the first part it goes back for them, and if that is trimmed it says so |

`tail` at first took a record for whole once it had the first part. If it lost its log node while going back for the others, it then
failed, or printed only some of the changes if a row happened to end with a part. It now checks the length that the first part gives.

The other way to survive a restart was to hold back the flushed position while parts are open. That saves writing them, but
one unfinished transaction would stop RocksDB's position for everybody, and with it checkpoints and trimming.

Other long steps went too. The record is built, and 100,000 locks are released, on another thread. Stores copy each part
into place as it arrives, so the commit only checks the record. The assembled record does not count against the backlog;
instead parts wait while the backlog is a quarter full, or half of a filling disk's allowance is used.

## What the measurements found

Three members and the load on one 8-core virtual machine and one disk, 12 s a run. The figure is the slowest payment.

1. The first version had two parts in flight: 12 ms for 100,000 short rows, 42 ms for 100,000 rows of 64 MiB in all.
2. **One row of 64 MB took 12 s.** We guessed at the disk throttle, and were wrong. The profile showed SQL threads reading
   and checksumming 64 MB again and again: RocksDB had put the row in one block with the short rows before it. A long row now
   starts its own block (38de918), and inserts no longer look there (575381c). Together: 161 ms.
3. 64 rows of 1 MiB took 50 ms once, and then 115-125 ms in three runs, with the disk writing 1.5 GB a second. One part at a
   time gave 24 and 67 ms. Slowing further did not help: 54 ms when resting twice as long as each round took, 65 ms with 4 ms
   between parts, 43 ms with 8 ms. In memory (tmpfs) it was 19 ms. So what is left comes in bursts from the disk, and not
   from the parts' rate. We chose one part at a time, at least 2 ms apart (65c5f01).
4. In memory, one row of 64 MB still took 105 ms, because its SQL thread checked and copied it. That is now a long step,
   on a thread of its own (7dbc7ba): 36 and 39 ms.

## Where it stands

At f2a55c3, on disk, with every run listed. During the first ones the host was taking CPU from the machine, so that even
with no large transaction the slowest payment took 16 ms with the older build and 30 ms with this one.

| transaction | slowest payment in ms, host busy | host nearly quiet |
|---|---|---|
| 100,000 short rows | 33 | |
| 100,000 rows, 64 MiB | 47, 54, 38 (before: 2,013) | 39, 42 |
| 64 rows of 1 MiB | 72, 35, 57, 56 | 26, 45 |
| one row of 64 MB | 123, 142, 117 | 119, 118 |

So the aim holds narrowly on a quiet machine, **except for a single row of the largest size on a shared disk**. That takes
under 40 ms in memory, so the disk is the cause. Our guess, not confirmed: RocksDB writes the row as one block, which
passes the limit of 1 MiB queued at a time, and the log's sync waits behind it. Storing long rows in pieces would mend that.

**Cost.** The large transaction itself is slower, and holds its locks for longer: a round of the log for each 256 KiB, so at
least a second for the largest, and 15 s if a round takes 30 ms. Each store writes the record to RocksDB once more. The
highest resident memory is as it was: about 1 GB on the primary, and 0.5 GB on a replica.
