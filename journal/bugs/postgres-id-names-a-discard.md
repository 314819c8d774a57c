# An unused PostgreSQL ID read `committed` after `DISCARD TEMP`

**The problem.** A session held an ID and a temporary table. A pool reset it with `DISCARD TEMP`, and the ID then confirmed a payment that was never sent. It was found by reading.

**The cause.** Dropping the table changes catalog rows, so the transaction looked like the client's own. A session's exit and `DISCARD ALL` had each got a fix of their own for this.

**The fix.** The library notes the transaction's count of writes after a `DISCARD` that nothing had written before. The commit is named only if the count has grown since. That replaces the case for `DISCARD ALL`.

Giving the ID up at `DISCARD TEMP` was rejected: it can share a transaction with a payment, which would then read `aborted`. Spending it at `RESET ALL` was rejected for the same reason.
The first version kept the count beyond its transaction, and the test caught that.

`an_id_speaks_for_exactly_one_transaction` has eight such requests. Without the fix the plain `DISCARD TEMP` read `committed`.
