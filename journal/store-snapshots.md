# Snapshots: layers over a frozen engine

**Problem.** A commit is acknowledged once it is chosen *and visible*, but RocksDB has to stay off that path: a
write can stall behind a flush. Readers need one whole position, and a client may keep its snapshot for hours.

| option | built? | why not, or why |
|---|---|---|
| Write each chosen batch to RocksDB, then acknowledge | no | Simplest, and RocksDB's snapshots would do the rest. But every stall becomes commit latency, and a hot row is written once a batch. |
| Version chains in memory, collected behind the oldest snapshot | no | One idle snapshot makes every chain grow. Replicas would insert each row into a table as well as into RocksDB. |
| Chosen batches as *layers* over a frozen engine | yes, d3ec62b | Chosen. |

To publish a batch is to push it on a list. A snapshot is that list plus a RocksDB snapshot from where the list
begins. A layer copies no rows, and sorts an index into its batch only when a reader first looks. A thread lets
layers gather for 40 ms, keeps the last version of each key, and writes them in key order with the tip in the same
write batch. So a hot row is written 25 times a second, however often it changes.

**The catch** was that each idle snapshot would pin its layers: a thousand of them could pin a gigabyte. So the
writer ends a write exactly where a snapshot is still in use, freezes the engine there, and swaps that in. Short reads
are over by then and cost nothing. Long ones end up holding only disk space. Scans take a new RocksDB cursor for each
chunk for the same reason: an open cursor pins write buffers. The test
`an_idle_snapshot_and_a_half_read_scan_keep_no_batch_in_memory` checks that the batches are freed.

The same cut serves `synod verify`: a store that is asked for a future position splits the batch there and goes on.

**Measured** with `examples/payments.rs` at 41a662a, on a shared 32-core machine (load about 10), five runs: a replica
applies 198,000 to 310,000 transfers a second, final flush included, at 5.6 to 8.4 µs of CPU each. Uniform keys are the
slow end, since nothing merges. One thread inserts into RocksDB, and that is the limit.

**Left open.** A point read looks into every unwritten layer, normally 48 at most, and more while the engine is stalled.
A snapshot that is never closed keeps old versions on disk; nothing expires it.
