# Reading cold rows

The aim is 30,000 payments a second on 2 TB, with room to spare. [Beyond memory](beyond-memory.md) the row store made 18,000 to 30,000.
A profile at 13,000 a second put 56 µs a payment in RocksDB's searches, 31 in adding and reclaiming pages, 30 in the reads, and 12 in changes of thread.
It also kept only 4,096 files open, and 2 TB has 15,000. With half of a small store's files open or fewer, its rate fell from 30,000 to 9,000 and 6,100.

## The roofline

With Zipf keys and ideal admission, a payment misses about one row. A direct read of it takes 4,600 bytes, and 7 to 11 µs of the kernel's time in a batch, or 29 alone.
That puts the store's floor near 120 µs a payment, which is reasoned and not measured. The disk of the prototypes gave about 50,000 reads a second.

## What each option gained

These are prototypes, in closed loops of a few seconds on a shared machine: 8 cores, 4.6 GB of accounts, and a cgroup of 560 MiB. A star marks a run in which the host took over a core.

| | thousands a second | the store's µs |
|---|---|---|
| unchanged | 21.9, 27.2, 30.1, 28.8, 14.7* | 236, 206, 211, 229, 337* |
| warming | 29.9, 30.3, 31.5, 20.1* | 207, 186, 194, 273* |
| direct reads on the 16 threads | 22.7 | 206 |
| asynchronous reads and warming | 27.9 | 243 |
| asynchronous reads, with the page cache's memory given to the store | 35.2 | 183 |
| all three | 37.6, 35.2, 40.3, 29.8* | 155, 179, 169, 207* |
| and no filters on the last level | 46.9, 40.2 | 136, 170 |

## What was built

- **A lookup is attempted** with every read of the disk refused, and attempted again once that read is done. The prototype replaced `pread`, and could read a descriptor
  that had been closed. The real one is a RocksDB file system. It throws away any result for which a read was refused, and opens no file during an attempt.
- **Each read asks the page cache first,** by `mincore`. The prototype read everything directly, which would slow a store whose files fit in the machine's memory. Going by the average
  latency would do so too, once a tenth of the reads miss. A cached row now takes one lookup where it took two.
- **One thread submits and reaps.** The prototype used a task of the sessions' runtime, which saves changes of thread. But a replica's checks run elsewhere, and a submission can block.
  The thread batches whatever has queued, which is usually but not always all of a request's reads.
- **Warming** reads the rows of a request side by side after its `BEGIN`. It runs only while reads have lately gone to the disk, so a cached store does not work out its keys twice.
- **A replica** still checks every before image, with up to 128 reads under way. Its hashes of rows get four times the memory.
- **Memory that the write buffers cannot use,** which was nearly a quarter of a large `store.memory`, goes to the hot rows or those hashes. Neither change of the split was measured by itself.
- **Up to 32,768 files stay open.** Each pins some tens of kilobytes, so a `store.memory` under 3 GiB still cannot keep 2 TB open.
- **The last filters stay.** Without them each insert of a random key would cost a read. That gives up the prototypes' last row.

## The result

`bench/beyond-memory zipf steady uniform --members 1 --gb 2.3 --memory 256MiB --seconds 4`, old and new in turn on 32 quiet cores, with 8 threads for SQL:

| | before | after |
|---|---|---|
| Zipf, payments a second | 30,072; 31,592; 30,871 | 35,503; 36,188; 35,931 |
| the store's µs, and KB read, for each | 291 to 304; 12.6 to 14.3 | 231 to 237; 9.0 to 9.5 |
| p99 at 30,000 offered, ms | 110; 1,006; 112, and the rate was not held | 25; 12; 20 |
| uniform, payments a second | 10,133; 12,292; 10,994 | 21,249; 20,858; 18,236 |
| cached, three members, 1,000 connections | 147,165; 164,167; 157,132 | 156,876; 160,693; 152,427 |

The benchmark empties the page cache twice a second instead of limiting it. That favors the old build, which got some 200 MB of page cache on top of the same `store.memory`.

These are single runs on three cores of a very crowded machine, with `zipf random-keys --members 1 --gb 0.6 --memory 64MiB`:

| | Zipf, payments a second | the store's µs | inserts with random keys, rows a second |
|---|--:|--:|--:|
| before | 3,956 | 302 | 14,280 |
| direct, asynchronous reads | 7,257 | 208 | 23,081 |
| and warming | 9,762 | 199 | 33,995 |

Warming does not touch those inserts, which have no `BEGIN`. So the last two figures for them show how large the noise was.

**This is twice the floor's CPU, and misses the aim of 40,000.** The runs began with empty caches, two seconds before they were measured, and the bytes include compaction's.
Next to try are skipping the last filter only for a row that is expected to exist, and keeping blocks of rows out of the primary's block cache, where they answer under 3% of misses.

## On other machines

The tests of direct reads pass on XFS, and on Btrfs with and without compression. With `/var/tmp` in memory three failed, since nothing there is ever cold. They now skip themselves on any file system but those and ext4.
The test of 15,000 open files failed under a limit of 4,096 descriptors. It now checks the setting, and opens only as many as the machine allows.
