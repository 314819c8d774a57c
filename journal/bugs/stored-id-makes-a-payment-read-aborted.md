# A payment that stored its ID read `aborted`

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** A client took an ID, drew an invoice number by a function, and paid. A trigger stored `synod_txn_id()`, and the client's ID read `aborted`.
So did a payment after a `CALL` that had only filled a temporary table.

**Cause.** [A doubtful ID](read-spends-an-id.md) is replaced when its client asks again, and a trigger's or a variable's question passed for the client's. The second case is older: any write spent the ID.

**Fix.** Only the client's own statement at the end of a request replaces a doubtful ID. Inside a transaction, that must also be a `SELECT` which assigns nothing. After an error that asks for a retry, any of its own reads will do.
A statement that succeeds, and could write no lasting table, makes the ID doubtful where it used to spend it.

**An option that lost,** without a trial: keep the ID once any transaction has begun. A pool's next user who asks just before `COMMIT` would then get `unclear` for a plain payment.

**What is left.** A client that is given a second ID must use that one. A lone `SET @txn = synod_txn_id()` before any `BEGIN` or write counts as asking again.

**Tests.** That script and `no-id-misleads`, in `tests/fixed-bugs`. The latter caught a first try, which left the ID whole after a `CALL` that read through a function.
