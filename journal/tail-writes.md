# Growing, preallocated or direct writes

Every commit waits for one append and one `fdatasync`. An append that needs new blocks has to write the file's metadata as
well. Four ways were built behind a switch (de7282d) and the switch removed (9894102):

- **grow**: plain appends, as in the baseline;
- **allocate**: `fallocate` ahead;
- **zeros**: write zeros ahead, in the sync that crosses into new space;
- **direct**: zeros, and `O_DIRECT` writes of whole 4 KiB blocks.

All figures are from a shared 32-core virtual machine, at a load average of 80 to 120, in three alternating runs.

## One append and its sync

`cargo run --release --example sync_latency`; the mean in µs, lowest and highest run.

| disk | record | grow | allocate | zeros | direct |
|---|---|---|---|---|---|
| ext4 without a journal | 500 B | 301-326 | 242-281 | 199-508 | 178-261 |
| | 8 KB | 578-616 | 512-605 | **242-277** | 253-270 |
| | 128 KB | 512-609 | 660-893 | **402-482** | 517-567 |
| ext4 with one, on a loop device | 500 B | 1,618-1,906 | 753-835 | **449-546** | 500-615 |
| | 8 KB | 1,613-2,034 | 1,537-2,151 | **563-613** | 583-646 |
| | 128 KB | 1,558-1,810 | 1,438-1,625 | **849-1,196** | 979-1,031 |

## Three members, on the disk without a journal

| | grow | zeros | direct |
|---|---|---|---|
| one client, median ms | 1.07, 1.26, 1.18 | 0.95, 1.04, 1.14 | 1.06, 1.19, 1.04 |
| 30,000 payments/s, median ms | 3.5, 2.5, 3.0 | 2.4, 2.1, 2.2 | 3.8, 2.5, 2.6 |
| the same, p99 ms | 11.0, 9.7, 13.7 | 13.5, 5.8, 6.2 | 20.7, 13.6, 7.7 |
| the log alone, thousands/s | 716, 1,092, 987 | 1,026, 998, 871 | 442, 995, 976 |

The noise is as large as the differences in the last two rows.

## Zeros won (a3d09c7)

`fallocate` gains little: the first write to each block still changes metadata. Direct writes are no faster than zeros
through the page cache, need a copy into aligned memory, and leave nothing cached for a member that is catching up.

Zeros are written at most 1 MiB ahead, and never more than a quarter of what the file holds, so an idle member stays
small. They double the bytes written, so a sync of over 256 KiB goes without. A log that is being trimmed now
[reuses its files](deleting-files.md), and writes their zeros in the background.

What remains is the disk's own time for an overwrite and a flush, and the 1 MiB of zeros that one sync in many waits for.

The same runs timed opening the log: 3 to 20 ms for 1 to 254 MB, since only the tail is read and names say the rest.

That MiB has since become [256 KiB](main-number.md), as have the steps of the other background writes.
