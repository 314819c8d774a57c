# Why a transaction's ID is `epoch-number`

This was written after the fact, from the code and its history. The type has been the same since the first commit (1d97195).
The other options were not built, and the reasons against them are reconstructed.

**The problem.** A client whose commit got no answer must be able to ask any member what became of it. So it needs the ID
*before* it commits. The answer "it did not commit" must be final, though the request may still be on its way. And every
member must remember a day of answers, at tens of thousands a second.

| option | against |
|---|---|
| The position in the log | It is not known before the commit, and after a failover another transaction takes it |
| A server's name and a counter, like a GTID | If the numbers of discarded transactions are used again, as in [PhxSQL](phxsql.md), an ID names two. And the same server can be primary again, so an ID that is absent may yet come |
| A random ID that the client makes up | It saves the client a question. But nothing says when an absent one can no longer arrive, short of logging a refusal for it, and random IDs do not compress |
| **The primary's epoch, and a number that it hands out** | Chosen |

**Why it works.** An ID can enter the log only in its own epoch. Once a later epoch's record is chosen, an ID that is absent
is absent for good, and any member can say so without writing anything. No epoch has two primaries, so the counter needs
no disk and no agreement. While the epoch lasts, a lookup asks the primary, which aborts the transaction if it is still open.

The numbers are nearly consecutive, so [the outcomes](outcomes.md) are compressed bitmaps. A test holds ten million IDs to
under 10 KB when none is missing, and under 1.4 MB when three in ten are. In a batch, each number is stored as its
difference from the last (2bfe0aa).

**What it costs.**

- IDs are handed out before the order is known, so they are not in log order. A transaction has both an ID and a position.
- An ID names [one attempt](sql-answers.md#an-id-names-one-attempt), not a payment. A client must ask for a new one for each retry.
- IDs can be guessed. At first any user could abort another's transaction by looking it up (mended in c8b69fa).
- "An epoch is never used twice" needs care when the members that knew of it are lost. See [force](force.md).
