# A crowd at one busy row never dispersed

**The problem.** With 1,000 connections that all pay one account, nearly all of them waited inside PostgreSQL for that row, in spite of the [turns](../postgres-speed.md#turns). Each change of hands woke hundreds.

**The cause.** A turn was taken away if its holder was not waiting for a lock at one look, and a waiter is awake for a moment at each change of hands. One was also taken for each millisecond in which no turn had ended.
Either let one more request join the crowd. That slowed the row, and so cost more turns.

**The fix.** A turn that has waited, also for a lightweight lock, counts as slow only once it has run for 3 ms. While more than twice as many requests as there are turns run without one, and one of those has ended within 20 ms, no waiter loses its turn before 100 ms.

| On 8 cores, in turn, for 4 s after 5 s of warm-up | Payments a second | p99, s |
|---|---|---|
| Before | 416, 424, 333 | 9.9, 9.6, 11.0 |
| After, with [the other changes](../postgres-wake-ups.md) | 2,106, 2,152, 1,776 | 0.73, 0.76, 0.73 |

By itself it made 1,186 against 365, in one pair that includes the start.

**The price,** which was not measured: beside such a crowd, writers of other rows queue for their turns behind its members. A crowd that is there already, as when all sessions send their first write at once, takes about 3 s to disperse.

`keeper::tests::the_queue_for_a_busy_row_stays_short` fails without either rule, with 1,203 and 237 waiters.
