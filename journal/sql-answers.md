# When a session may answer, and what an ID names

These were reasoned out, not measured. All are in d7a7abc, with tests in `crates/engines/rowstore/sql/tests/session` (06ab365).

## Answers that rest on unchosen data

Locks are released at sequencing, so a statement that locks may see a version that is later refused. Waiting before
every answer would bring back one consensus round per statement on a hot row. So one answer goes early: the OK of a
write that *changed* a row, inside an open transaction. It promises nothing until `COMMIT`.

The line is not at "matched a row": `Rows matched: 1  Changed: 0` tells the client what the row holds, so
it waits, as do "0 rows", `FOR UPDATE`, and every error that could depend on a value (1062, 1264, 1690, ...).

Being chosen is not enough for these. A primary that was deposed without knowing it has nothing unchosen, and would
say "no such row" of a row that its successor has committed. Such an answer puts nothing in the log, so nothing would
ever contradict it. It therefore also waits for a majority's confirmation, side by side with the first wait. So does
the `COMMIT` of a transaction whose writes cancel out. A confirmation that arrives after the role has ended is
thrown away, since the new leader may have given it.

**The cost:** `SELECT ... FOR UPDATE` on a hot row holds its lock through one round, and so does a declined payment
inside `BEGIN`. Within one multi-statement query those waits could be put off to its commit, by holding the earlier
answers back and replacing them on failure. Not built: such a query cannot act on what it reads anyway.

## An ID names one attempt

`synod_txn_id()` is the ID of "the current or next transaction". What if that transaction rolls back?

- *Keep the ID until something commits.* A client that noted the ID for a payment that then deadlocked would later
  find it `committed`, by some other payment. That loses money for a client that did everything right.
- *Spend it when the transaction ends* (chosen). A client that retries without asking again gets `aborted` for a
  payment that went through. But that client broke a rule that is easy to state, and docs/using/transaction-ids.md states it.

Two exceptions keep ordinary drivers safe. `ROLLBACK` or `COMMIT` with no transaction open, which pools send freely,
spends nothing. And with autocommit off a mere read opens a transaction, so the `BEGIN` that closes it does not spend
the ID either.

I considered logging an empty record when a transaction with an ID commits without writing, so that OK would always
mean `committed`. But a declined payment whose answer was lost would then read as paid. `aborted` is the more useful truth.

## Smaller choices

- 1040 inside a transaction rolls it back, like 1213. Otherwise "nothing was done" would be false of the
  statements that a client had already sent behind it.
- A rolled-back transaction keeps MySQL's in-transaction flag, because drivers may skip `ROLLBACK` when it is off.
- `READ COMMITTED` and `SERIALIZABLE` are refused. Accepting them and giving snapshots would be ignoring them.
- A failed disk read first answered 1030, which no document listed. The fault harness could not tell whether such a
  commit had happened, and nor could an application. It is now 1040: the store reports it only before sequencing.
