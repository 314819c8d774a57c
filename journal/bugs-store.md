# Bugs in the store

**A flush could end the writer thread** (fixed in 7440733). The writer lingers for 40 ms and then asks for the last
unwritten position. "None" also meant "the store is closed". If a flush or a checkpoint had written the layers in that
time, the thread ended without a word. Nothing was lost, but the backlog filled and every commit got "overloaded" for
good. All 54 tests passed, because none wrote 64 MiB after a flush; the first run of `examples/payments.rs` hit it in four
of nine runs. Our first guess was a RocksDB write stall. Printing the written position showed that it never moved at
all. Test: `a_quiet_store_flushes_by_the_clock_even_after_a_flush_by_hand`.

**A locking range read could see half a transaction.** Found by reading the SQL layer against the promises. A range was
scanned once and its rows were then locked one by one. If a transaction that moved 40 from account 1 to a new account 4
committed in between, `SELECT SUM(balance) ... FOR UPDATE` saw the debit and not the new row, and an `UPDATE` of the range
missed it. On a real cluster, with twelve clients moving rows, 304 of 309 such sums were wrong; after the fix, none of 1,219.
We had filed this under "no gap locks, so phantoms", but a phantom appears *between* statements, and this was
a wrong answer from one. Now all ranges of a statement are scanned at one sequenced position, and if a row that matters
has changed by the time it is locked, the pass is made again with the locks kept (`crates/engines/rowstore/sql/src/run/lock.rs`). Gap
locks would also mend it, at the cost of an ordered lock table on every insert. Tests: `crates/engines/rowstore/sql/tests/session/ranges.rs`.

**Large rows stayed in the primary's memory, whatever its budget.** Found by reading the row table. A row cannot leave
until the engine has it, so never at its own release, and a shard was swept only at its next release. With few, large
rows that may never come: each of the 256 shards kept its last one, up to 16 GiB in all. With `store.memory=32MiB`,
120 inserts of 8 MiB took the primary to 952 MiB and a replica to 160. The memory test missed it because 256 of its
32 KiB rows are only 8 MiB. Now a shard that a sweep leaves well over its share is swept again whenever a batch is
chosen. Test: `memory_stays_bounded_while_a_few_large_rows_are_written`, which peaks at 116 MiB, and at 399 before.

**64 values of 1 MiB were "more than 64 MiB".** The limit counted each row's ID and lengths too, so the size that we
promise was refused with 1197, and the test had stepped around that by writing 8 bytes less a row. Each row now has 32
bytes to spare. Test: `a_transaction_may_change_64_mib_even_with_both_images`, with the full size.
