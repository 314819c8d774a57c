# Status said `healthy` while the primary sent one batch in a lease period

**The problem.** In the outside check on PostgreSQL, at a load average of 200 and a lease of 3 s, the recording clients had no commit for 5.4 s during a backup. Status said `healthy`, and advised that no replica keeps up.

**The cause.** That advice shows that the primary was being paced. If the best replica hardly moves, each batch waits for a whole lease period. On PostgreSQL most reads wait for a batch too, so a transaction needs several periods.
Status reports a holdup only once nothing has been chosen for a second, so each batch cleared it.

That run's output was not kept, so why its replicas stalled is not proved. A base backup makes each of them write and sync up to two whole segments, on the disk that the copy was using.
Stopping both replicas' replay for all but a moment in every 2 s gave the same picture: a transaction with three reads took 6 s, and status went back and forth between `unavailable` and `healthy` or `degraded`.

| Option | Verdict |
|---|---|
| A least rate, or a turn to send after each wait | A replica that is slower than that would never catch up, and the next failover would have no bound. After a checkpoint, the images of pages would use it up anyway |
| Count only entries with a commit as progress | Other clients' commits did ride in those batches |
| Keep reporting the holdup for as long as batches leave only because their wait has run out | Chosen |

**What is left.** Writes are still that slow while every replica is starved. That is the price of a short failover. The test is the pacer's `one_batch_in_a_period_does_not_end_an_outage_...`.
