# A procedure that declined its payment in a transaction of its own read `committed`

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** It began, read a balance, committed, and inserted a note. A read in an argument of the call did the same.

**Cause.** [The earlier fix](declined-call-reads-committed.md) counted only a program's reads with autocommit.

**Fix.** Any table that a program or an argument uses counts. The session notes how many transactions InnoDB has ended by then, and a later statement that finds another number is in another transaction.

At first this also held after a transaction that had failed, and a client that asked again then got no new ID. `id_owners.rs` caught that.

**Cost.** A procedure that reads, commits and then pays reads `unclear`, as the manual says. A read of a table that is not InnoDB's, such as `seq_1_to_9`, no longer counts.

**Tests.** `tests/fixed-bugs/declined-call-in-its-own-transaction-reads-committed.py`.
