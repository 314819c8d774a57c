# On MariaDB a read spent an ID, and a failed function kept one

**Found by** an independent test of MariaDB's IDs, and an independent check of clients' records.

**How it showed.** After `SELECT fee()`, whose function had a `CALL` in it, or an `EXPLAIN UPDATE` behind a comment, the payment committed and its ID read `aborted`.
After a `SELECT pay()` that ran out of time, the next payment got the same ID, so the failed one read `committed` (`failed-function-keeps-its-id`).
`committed` was also known to stand for a batch's first row alone, and for a procedure's note of a payment that had matched no row.

**Cause.** Each statement either spent the ID or left it whole. But `SELECT f()` may be the payment or a step before it, and each choice is wrong for one of those.

**Fix.** There is a third choice, in `session/held_id.rs`. An ID becomes *doubtful*: a commit then goes under its sequel and it reads `unclear`, and a client that asks again gets a new one. That follows:

- a read whose stored function fails, or for which the server locks a lasting table for writing. The server takes those locks whichever branch runs, so a function that declines is seen too;
- a `CALL` that tries no write, or that fetches the ID and then ends a transaction;
- any failure that is not known to be a read's, a write's, or a preparation's after which drivers send the text;
- an implicit end of a transaction in which the client has tried no write, as by `BEGIN` with autocommit off;
- a batch that may commit row by row.

Any other read leaves the ID whole, whatever its functions run. A program's transaction that tries to write a lasting table and changes nothing now ends the ID, as a failed one does.
A write that stores `synod_txn_id()` draws no new ID over a doubtful one, and a session that looks its own doubtful ID up is not closed for that.
On both MySQL engines, four more errors of a write's preparation now spend the ID, as the manual says.

**An option that lost,** without a trial: keep every spent ID until its client asks again. The manual promises that a failed write spends its ID, and a lookup closes a session that still holds one.
So a plain lookup would close a connection that had gone back to its pool. The price is that no flag could be deleted, and four were added.

**Cost.** More IDs read `unclear`. None of the three recipes meets one for a plain payment.

**What is left.** A procedure that declines by an `IF`, and writes only a note, reads `committed`. Nothing tells that note from a payment.

**Tests.** Those two scripts, and `no-id-misleads`, in `tests/fixed-bugs`. The last plays about a thousand sessions, and each uncertain step both as the attempt and as a step before it.
