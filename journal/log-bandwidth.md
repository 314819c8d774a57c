# Writing each byte of a fast log once

## The problem

The log writes [zeros ahead of its tail](tail-writes.md), and [over the files that it reuses](deleting-files.md), so that a small sync allocates no blocks. That doubles what the disk must take.
With 128 KB in flight each byte was written 2.3 times. The aim is at most 1.5 times, and 200 MB/s within a p99 of 5 ms.

## Options

| Option | |
|---|---|
| A stamp in each sector, so that a reused file needs no zeros | Not built. It changes the format, and a sector of garbage would pass for one that was never written. So damage could be [taken for a torn tail](torn-or-damaged.md). |
| No zeros once the average sync is large | Not built. A slow disk has large syncs at an ordinary rate of payments, and they would get slower still. |
| **No zeros while the log grows by over 100 MB/s** | A hole in a new file reads as zeros too, so recovery and the format stay as they are. Below that rate nothing changes. |

## Results

`synod load-log --bytes 4096 --duration 7s` on a quiet machine, without and with zeros in turn. All three log nodes shared one disk, and the count is that of the whole disk, file system included.
At a fixed rate, latency counts from when a batch's first transaction was due.

| | MB/s | p50, ms | p99, ms | times that each byte was written |
|---|--:|--:|--:|--:|
| `--rate 50000`, with zeros | 205, 205 | 4.0, 3.8 | 13.6, 9.6 | 1.49, 1.51 |
| without | 205, 205 | 4.0, 3.7 | 12.0, 9.4 | 1.10, 1.08 |
| `--in-flight 64`, with zeros | 147 | 1.7 | 3.6 | 1.87 |
| without | 147 | 1.7 | 3.2 | 1.22 |

The bytes are within the aim. **The p99 is not,** at least with 680 MB/s on one disk. We had expected a third more speed, from a prototype that reused files without zeroing them.
That one kept its blocks, where this allocates new ones, which probably costs what the zeros did. Members with a disk each were not measured.

## A second reading

Nothing was wrong. A record still goes only into a hole or into durable zeros, and a spare that is partly zeroed is not used.
`across_changes_of_mode_a_torn_tail_and_damage_are_told_apart` changes the mode between any two records of a simulated disk, and then damages the tail or cuts the power.
It failed when a partly zeroed spare was allowed. With the switch ignored, the first test failed too, at 2.3 writes of each byte. This build's log nodes also opened a cluster that 0f3f3aec had written.
