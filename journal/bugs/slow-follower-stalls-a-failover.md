# A follower with a slow disk stalled a failover

With one follower of three at 400 ms a sync and 8 MB of log a second, a crash of the primary stopped writes for 11 to 14 s. With segments of 1 MiB it took 49 s.
The check of the promises found it at da5c29de.

That follower could not keep up, since only 8 MiB were in flight, and it made many more syncs than it had rounds of writes. So it skipped again and again, at ten syncs each.
Its promise waited for one skip, and the epoch record for another. Four things have changed:

- A slow follower is sent what it has shown that it can accept in four lease periods, between 1 and 32 MiB. So a disk whose syncs are slow keeps up, and one that writes slowly has a short queue.
- A file that is outgrown between two syncs grows to its full size at once, where each doubling took a sync.
- A slow disk lets a file pass its size by 32 MiB, and by 96 MiB beside a save or an epoch record. Starting a file takes five syncs.
- A slow disk saves the chosen point after 128 MiB, and not after 32.

The tests are in `slow_disks`, among the simulator's scripts. On real processes, one run each, the first case took 2.3 s, and 4.1 s with segments of 1 MiB.
At 30 MB a second, which such a follower cannot keep up with, three runs on a busy machine took 8.6, 9.8 and 12.0 s.

A first version called a disk slow only after three slow rounds of writes. With segments of 1 MiB the second round alone was too long, and a failover took 14 s.

Saving the promise ahead of the queue was not built. The epoch record must follow that queue anyway, so it would save one sync.
A crash just as that follower starts a file still waits for those syncs, and one while it skips waits for more.

**Cost.** A slow follower may hold 24 MiB more in memory, trims in larger steps, and may read back 128 MiB at a restart. The cost in speed was not measured.

## A second look

On busy cores the first case came back. With each of that follower's syncs traced, one run took 9.8 s, and one with 30 MB a second offered took 19.1 s. There were six more causes:

- Each new file was still doubled about ten times, at a sync each, since only a large write grew it at once. A slow disk's file now starts at the size of a segment, and grows eightfold.
- The candidate stood again every 4 s, and the follower saved each of those promises. A save that the next write replaces is now left out.
- The candidate took a long election for idleness, and freed its window. So the follower had to skip, though it lacked little. A node now keeps its window while it has no leader, or has unchosen entries.
- Two skips could be queued ahead of a promise. Outside an election, a skip now waits until that follower's disk has no queue.
- The follower's window was too small to get it past the start of a file, and shrank after each long round. It may now be 128 MiB, and shrinks only after a round of over four periods.
- What waited behind a skip was timed with it, so a follower that had skipped once never stopped. It is now timed from the end of the skip.

The tests are four more in `slow_disks`, `a_slow_disk_does_not_sync_again_and_again_to_grow_a_new_file` and `promises_that_have_queued_up_cost_no_more_than_the_last`. Each failed on the code before.

The first case then took 2.2 s on six cores of its own, and 2.3 to 2.4 s in three runs on busy ones. At 30 MB a second, crashes at six moments took 3.3, 4.6, 4.9, 5.5, 5.6 and 5.7 s, and the follower never skipped.
Builds with only some of these changes took 2.2 to 6.8 s, in ten runs.

A second reader found nothing wrong with these, by reading alone. No write is reported before the last of its round is synced, and that one is never left out. A file grows without taking blocks, and no further than a large write grew it before.

**Still open.** Those are more than the six syncs that no majority can do without. In the two slow runs that were read, a save of the chosen point came before the promise, and the first commit started a file.
A follower that cannot keep up at all may have one skip under way, and need another for the epoch record. By count that is about 25 syncs, or 10 s. It was not measured.
Fewer syncs in a skip or a new file would change recovery, and were not tried.

**Cost.** A slow follower may hold 128 MiB in memory, where it was 32. A disk that writes 8 to 32 MB a second, and is offered more, may have four periods of writes ahead of its promise, where it had one to four.
One that slows down all at once has more to write first. Its newest file is sparse sooner. None of this was measured.
