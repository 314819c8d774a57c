# Why the row store keeps its rows in RocksDB

This was written after the fact, from the code and its history. RocksDB came with the store's first commit (d3ec62b). No
reason was recorded then, and no other engine was built or measured, so nothing here shows that it is the fastest.

**The problem.** The stand-in must hold far more than fits in memory, and storing rows is not what Synod is about. What
the store asks of an engine shows in [the code](../crates/engines/rowstore/transactions/src/engine/rocks.rs):

| need | why | in RocksDB |
|---|---|---|
| Rows and their position in one atomic write, with no fsync | The log is already durable. After a crash the engine need only hold some prefix of it, and know which | a write batch, with the write-ahead log off |
| Ordered keys, and a frozen view | Ranges, and [snapshots](store-snapshots.md) that a client may keep for hours | iterators and snapshots |
| A consistent copy while writes go on | [Rebuilding a member](checkpoints.md) | checkpoints, which are hard links |
| A checksum on all that is read | Damage must become an error, and never a row | one for each block |

Its transactions are not used. Locks and unchosen versions are [ours](store-locks.md), and only chosen rows reach it.

**The other ways,** none of them tried: rows in memory with a snapshot file would cap the data at the memory. A B-tree
such as LMDB or redb has no compactions, but rewrites whole pages for scattered updates. A log-structured engine in Rust would
spare the C++ build, and has been run far less at terabytes. An engine of our own would be a second project.

**What it has cost.**

- Its flushes and compactions were [the tail at peak load](latency-at-peak.md), and its [deletions](deleting-files.md) stalled the log's fsyncs.
- It needs [room that must be foreseen](filling-disks.md), and it put [a large row](large-transactions.md) in one block with its neighbours.
- Its static destructors [crashed a store that was exiting](bugs-replica.md), and its preallocated manifests took
  [3.3 GB for 800 empty stores](idle-cost.md).
- It is slow to compile, which shaped [the package](packaging.md) and [the test of upgrades](upgrades.md).

It is behind one private trait, `StorageEngine`, and the log does not depend on it. The trait has only ever had this one
implementation, so we do not know how well another would fit.
