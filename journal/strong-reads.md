# Strong reads: confirmed by a majority, or trusted to the lease

A read on the primary must see every acknowledged commit, so the primary must know that it has not been replaced.

- **Majority.** Ask. A round of beats that began after the read arrived; no fsync; all waiting reads share it.
- **Lease.** Trust the clock: for half a period after such a round began, skip it. Built in the store, where it is fastest
  (81f95d2, removed in 7f5667c).

One idle 8-core virtual machine, three members and sysbench, point selects over 100,000 rows, TLS between processes, three
alternating runs of 3 s. The 2 ms come from a relay in user space.

| | 1 client: p50 ms | 256 clients: reads/s | p50 ms |
|---|--:|--:|--:|
| loopback, majority | 0.122-0.136 | 198,305-205,873 | 1.2 |
| loopback, lease | 0.056-0.061 | 251,267-258,378 | 0.9-1.0 |
| 2 ms between members, majority | 2.18-2.39 | 49,437-50,905 | 4.8-5.0 |
| 2 ms between members, lease | 0.053-0.060 | 144,035-199,002 | 1.2-1.4 |

(The last row should equal the second. It fell from run to run for a reason that I did not find.)

Sharing rounds makes the majority cheap in CPU (19 µs a read against 15). What it costs is a round trip, and under load two,
since a read waits out the round under way. That is 40 times the latency for one client across zones.

**The majority stays, and lease reads are not even an option.** A wrong clock would give a wrong answer, which was known
beforehand. Building it showed something worse: lease reads are unsafe here *with perfect clocks*. Followers stop being loyal
the moment the leader's port refuses them or it releases the lease, and elect another within milliseconds. A store whose log
node has died, and that is paused just then, would wake inside its half period and read stale rows. (Reasoned, not
provoked.) Having both would mean waiting out the lease at every crash.

Who can take a stale read sets `synod_read = 'local'`, which skips the round and reports its position. The next gain would
be to let rounds overlap, which should bring the loaded case from two round trips to little over one. Not built.
