# Deleting files, and what else made the log's syncs wait

## The problem

Every commit waits for an `fdatasync` on a majority. One takes about 0.15 ms here, but some took 10 to 40 ms. We preloaded a
library that logs slow file calls, and they lined up with the `unlink` of a log segment or of one of RocksDB's files:

```
253862.1  23.5 ms  unlink     m1/log/000000080394_545711-000000084302_595650.seg
253862.2  15.3 ms  unlink     m2/log/000000080394_545711-000000084302_595650.seg
253864.8  20.3 ms  unlink     m3/log/000000080394_545711-000000084302_595650.seg
253870.8   6.8 ms  fdatasync  m2/log/000000111597_794583.tail
253876.3   7.4 ms  fdatasync  m1/log/000000111597_794583.tail
```

The file system discards what is freed, and a sync waits behind the discard. All members trim at the same position, so a
quorum does not hide it, even on separate disks.

Unless it says otherwise, every figure is from an idle 8-core virtual machine, on ext4 without a journal, mounted with `discard`.

## What hurts a sync

One thread overwrites 16 KiB and syncs, again and again. Another does something to a file of 128 MiB. This is the first
thread's slowest sync, in ms, as the range of two runs (four where an experiment was repeated).

| the other thread | no journal | a journal, on a loop device |
|---|--:|--:|
| nothing | 0.3-0.4 | 0.5-2.6 |
| unlinks it | 4.2-12.9 | 17-22 |
| `FALLOC_FL_ZERO_RANGE` | 6.6-11.8 | |
| truncates 16 MiB at a time | 1.4-1.8 | |
| truncates 1 MiB at a time | 0.5-0.6 | **21-22** |
| the same, with a sync after each step | **0.5** | **1.0-1.7** |
| writes it, and syncs once | 17-33 | |
| overwrites it, with a sync for each 4 MiB | 1.1-1.3 | |
| overwrites it, with a sync for each MiB | 0.4 | |

So nothing is harmful but doing much of it at once. A journal saves up what is freed and discards it all when it commits,
so there small steps help only if each is synced. We would have missed that on this machine's own disk.

## Freeing a file a little at a time (6b0fc4d)

[`reclaim`](../crates/common/segments/src/disk/reclaim.rs) opens a large file and unlinks it. A thread then shortens it by
1 MiB a step. The name is gone at once, so recovery and the simulator see an ordinary deletion.

- A file that has another name, as in a checkpoint, is left whole. So is one that any process has open, which a write lease
  reveals. An operator's `cp` never sees a file shrink. The lease is held for an instant, but an `open` in that instant made the
  kernel send SIGIO, which ended the process. A test that opens the file through `/proc` showed it. The signal is now one that is ignored.
- Steps grow with the backlog. Beyond 32 files, or an eighth of the free space, files are freed at once, as before. A filling
  disk needs its room more than its latency.

RocksDB deletes its own files. Only the last of these ways was built:

| option | verdict |
|---|---|
| Its `SstFileManager`, which also truncates in steps | The Rust crate lacks it, and the C interface fixes the step at 64 MiB |
| Our own hard link to each file, dropped after RocksDB's | It needs polling, and `rsync` would copy the data twice |
| Deletions switched off, and on again once we have opened the files | It needs polling too |
| **The binary defines `unlink`**, as it already does `malloc` | A few lines, and exact. Another program that links the crates gets plain deletions |

## Reusing segments (cff34ad)

Appending to a new file allocates blocks and page cache, and one sync in many also writes [a MiB of zeros](tail-writes.md).
1,024 synced appends of 32 KiB took 301-310 ms in a sparse file, 261-288 after `FALLOC_FL_ZERO_RANGE`, and 135-170 over written blocks.
But recovery needs [zeros after the last record](torn-or-damaged.md).

| option | verdict |
|---|---|
| `FALLOC_FL_ZERO_RANGE` | It stalls like a deletion, and the appends are hardly faster |
| A stamp in each sector, so that old bytes can be told from new | Not built. It would halve the bytes written, but it changes the format, and a sector of garbage would pass for one that was never written |
| **Zeroing in the background**, a MiB and a sync at a time | Small syncs wrote their zeros anyway. The format stays as it is |

Up to four trimmed files become [spares](../crates/common/segments/src/log/spares.rs). Only memory knows which are zeroed, and
opening a log removes them all, so recovery has no new state to understand. They get what the entries leave of the retention
budget, which shrinks as the disk fills, and a log that has trimmed nothing for a minute gives them up. If none is ready, a tail
is made as before. The binlog does not reuse files, since no commit waits for it.

At first only a second name kept a file from being reused, so a `cp` that had a segment open when it was trimmed copied zeros. Reuse now
makes the same check for readers as deletion does. Where the file system has no leases, nothing is reused.

It costs up to 256 MiB of disk and of page cache. Opening a log reads the zeros to the end of a reused tail: with 2 MiB of records
in it that took 50-83 ms instead of 6-7, on a busy machine. A roll now takes four syncs instead of five. We saw a way to three, but
it leaves the old tail's rename unsynced, which is one more state for recovery, to save 0.15 ms in each 64 MiB.

### Do the tests notice?

The whole-log simulator runs the real code, and reused 30,635 files in 10,000 seeds. [`reuse.rs`](../crates/common/segments/tests/reuse.rs)
cuts the power at every step, harms spares and reused tails, and reuses a file between any two reads of a reader.

| bug | caught by |
|---|---|
| `SpareNotZeroed` | the simulator within 40 seeds ("honest disk lost its vote"), and the crash test |
| `SpareNotSynced` | the simulator within 500 seeds, and the crash test |
| zeroing before the rename is durable | the crash test: the old name returns, and its zeros count as damage |
| zeroing or shortening a file that is linked, or shortening one that is open | tests on a real disk |

## The stalls that were left

We expected that to be the end, but p99.9 hardly moved. Sampling the device's queue every millisecond showed the reason: in the
longest stalls it held up to 79 requests, of about a MiB each. RocksDB's `bytes_per_sync`, which we had trusted to prevent this, only *starts*
write-back, and a flush writes faster than the disk takes it. `strict_bytes_per_sync` waits for the last MiB first (dce3098). Unlike
a rate limit, it needs no figure for the disk's speed.

All three stores also flushed at the same moment. Their write buffers differed in size, but the interval and the count of log
bytes usually come first, and those did not differ. Now they do (356a374).

## Results

15,000 double-entry payments a second with memos of 2,000 bytes, over 1,000 connections, for 30 s. Three members share the disk,
and with everything on wrote 589 MB/s to it in a sample of 6 s. One binary had a switch for each step. The first four rows
alternated, and then the last three.

| | p99 ms | p99.9 ms | slowest ms | log syncs over 3 ms |
|---|---|---|---|---|
| before | 18.3, 24.8, 23.1 | 30, 53, 52 | 41, 65, 62 | 562, 655, 573 |
| files freed in steps | 6.7, 5.1, 9.3 | 25, 15, 28 | 36, 25, 41 | 172, 152, 254 |
| and the binlog synced each MiB (c7b222f) | 7.6, 5.5, 5.7 | 17, 33, 14 | 34, 59, 22 | 253, 129, 200 |
| and segments reused | 4.6, 3.6, 5.5 | 35, 11, 66 | 44, 26, 87 | 72, 72, 153 |
| and strict write-back | 3.5, 3.9, 3.8 | 7.0, 6.9, 14.0 | 15, 14, 23 | 28, 99, 86 |
| **and flushes staggered** | 2.9, 2.6, 2.5 | 9.8, 4.3, 4.3 | 17, 10, 9 | 35, 51, 32 |
| all but reuse | 3.5, 3.4, 2.7 | 5.9, 7.5, 4.5 | 11, 13, 13 | 90, 118, 14 |

Reuse was our first idea, and is the most code, but it is among the smallest gains: about half a millisecond of p99. The binlog's change
is within the noise at this rate. It stays because a tenth of a second of binlog grows with the rate, and the first table shows
what a larger sync costs.

### Ten minutes

The aim is p99.9 within 10 ms for ten minutes at 60,000 payments a second. **These runs do not show it.** Three members and the
client do not fit in 8 cores at that rate, so we ran lower ones, once each, with memos of 100 bytes.

| offered | p50 ms | p99 ms | p99.9 ms | slowest ms | cores busy | slowest log sync | log syncs over 8 ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 25,000/s | 1.8 | 7.7 | 13.0 | 52 | 76% | 12.5 ms | 23 |
| 40,000/s | 6.6 | 1,538 | 1,752 | 1,853 | 85% | 23 ms | 234 |

Every payment was there afterwards. The three logs together stayed at 1,153 MiB, and the rows grew with the payments. The disk no
longer explains the tail: at 25,000/s, 255 of the seconds had a payment over 10 ms, and only 23 syncs took over 8. The likely
cause is a shortage of CPU, as compaction grew from a third of a core to a whole one, but we did not trace it. The scrubbers
were left at one pass a day, and were not measured.

The longer runs found one more discard. RocksDB allocates each file ahead and cuts off the rest when it closes it, which freed up
to 270 MB at once and stopped the disk for 7 to 10 ms. It now allocates nothing ahead. That came after these two runs.

The machine itself had also become slower. Just after these runs, the binary of the bold row above gave a p50 of 2.1 ms instead of
1.1, and a p99 of 6.5 instead of 2.5 to 2.9. Without allocating ahead, two runs beside it gave a p99 of 6.1 and 6.3.
