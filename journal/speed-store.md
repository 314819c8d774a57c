# The store's own CPU

**Problem.** The primary should spend half of what it did on a double-entry payment. How much of that is in the
store, below SQL? All figures are from an idle 8-core virtual machine unless they say otherwise.

At 40,000 payments a second, before these changes, the primary's store took 71 µs a payment:

| | µs | what the profile showed |
|---|--:|---|
| SQL threads | 57.3 | about 3 in RocksDB's lookups, and 6 in the row table |
| `store-write` | 5.1 | two fifths of it in searching the skip list |
| compaction, flush | 3.8, 0.9 | |
| supervisor | 3.5 | over a third of it in being woken, and in waking others |
| binlog | 0.8 | it stays as it is |

## Wrong guesses

- *Copies and checksums under the sequencer's lock.* Checksums were 0.15% of the profile. For a payment there is nothing to gain.
  It mattered only for [large transactions](large-transactions.md).
- *Compaction rewrites the appended tables*, because every flushed file spans all tables. A base level of 128 MiB in place
  of 512 should then have helped. It took 3.4 µs against 3.1 on the primary, and 2.8 against 2.5 on a replica, in one
  run of 25 s each. It was left alone.

## Changed

- **Inserts above a table's highest key skip RocksDB** (575381c). Four of a payment's seven lookups are for keys that do not
  exist yet. The engine keeps a ceiling for each table, found by one seek at its first write and raised before each later one.
  It helps wherever keys rise, even out of order, since the engine is some 40 ms behind. With random keys it costs a hash
  lookup. The gain was not measured by itself; the profile puts it below 2 µs.
- **Range writes no longer make small batches** (13c634b). Each closes the open batch, to scan it, and each piece then took a
  place in the pipeline. The pieces are now joined on their way to the log, outside the lock.
- **Records are half as long** ([change-records](change-records.md)), for everything that copies, checks or sends them.

## Does the engine keep up?

`examples/payments.rs` runs the store without SQL or a log, on four threads, and then applies the same log to a replica.

| run | primary, payments/s | slowest | replica, payments/s | replica's µs: write, flush, compact |
|---|--:|--:|--:|---|
| 25 s, 5 million payments | 209,500 | 12 ms | 415,800 | 2.3, 0.9, 2.5 |
| 120 s, 13 million, while the host was taking CPU from the machine | 107,500 | 40 ms | 213,800 | 4.6, 1.7, 5.8 |

In the second run everything cost twice as much, even flushes, whose work does not depend on the length of the run. So
compaction's share hardly grew. That a primary holds 200,000 a second for minutes has not been shown, and nor has level
memory at that rate, since the example keeps its log in memory.

## Not built

A column family for each table would let appended files move down without being rewritten. It could save part of
compaction's 3 µs, which run at a low priority beside the commits. It would split the write buffers between up to 10,000 tables,
and commits arrive far enough out of key order that neighbouring files would overlap anyway. Writing files directly would
save the skip list, but needs a searchable buffer of our own for the seconds between files, which is a skip list again.
