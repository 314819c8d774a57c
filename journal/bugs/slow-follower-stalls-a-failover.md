# A follower with a slow disk stalled a failover

With one follower of three at 400 ms a sync and 8 MB of log a second, a crash of the primary stopped writes for 11 to 14 s. With segments of 1 MiB it took 49 s.

That follower could not keep up, since only 8 MiB were in flight, and it made many more syncs than it had rounds of writes. So it skipped again and again, at ten syncs each.
Its promise waited for one skip, and the epoch record for another. Four things have changed:

- A slow follower is sent what it has shown that it can accept in four lease periods, between 1 and 32 MiB. So a disk whose syncs are slow keeps up, and one that writes slowly has a short queue.
- A file that is outgrown between two syncs grows to its full size at once, where each doubling took a sync.
- A slow disk lets a file pass its size by 32 MiB, and by 96 MiB beside a save or an epoch record. Starting a file takes five syncs.
- A slow disk saves the chosen point after 128 MiB, and not after 32.

The tests are in `slow_disks`, among the simulator's scripts. On real processes, one run each, the first case took 2.3 s, and 4.1 s with segments of 1 MiB.
At 30 MB a second, which such a follower cannot keep up with, three runs on a busy machine took 8.6, 9.8 and 12.0 s. That is still open.

A first version called a disk slow only after three slow rounds of writes. With segments of 1 MiB the second round alone was too long, and a failover took 14 s.

Saving the promise ahead of the queue was not built. The epoch record must follow that queue anyway, so it would save one sync.
A crash just as that follower starts a file still waits for those syncs, and one while it skips waits for more.

**Cost.** A slow follower may hold 24 MiB more in memory, trims in larger steps, and may read back 128 MiB at a restart. The cost in speed was not measured.
