# On the row store, a declined payment's ID went to the next payment

**How it showed.** A tester of the clients found it. A payment matched no row or got 1062, and `BEGIN` or `SET autocommit = 1` ended it. Or it failed in the parser, or for a parameter.
The session's next transaction then committed under its ID, so an unpaid payment read `committed`.

**Cause.** An implicit commit kept the ID of any transaction without writes. That was meant for a read that has opened one with autocommit off. And a write that failed before it ran was no attempt at all.

**Fix.** Only `BEGIN` keeps the ID, and only if the open transaction had no `BEGIN`, no write and no locking read. A write that fails at its syntax or its parameters, or at its preparation
for its names, does to the ID what a write that runs and fails does.

To spend too much would be worse, since a paid payment would read `aborted`. So these still keep the ID: a malformed read, `SET autocommit = 1` with nothing open, a failed write in a transaction that goes on,
and an error of syntax at a preparation, after which a driver may send the statement as text.

A tester of this fix found two more that kept the ID: a write that is refused as read-only with autocommit off, and a schema change that is refused, malformed or wrong in itself. Both now count as failed writes.

That tester also found that the fix could make a client pay twice. After `BEGIN` and a read that got 1205, the transaction went on. A retry that asked for an ID and sent `BEGIN`, with no `ROLLBACK`, was given the old ID, spent it,
and committed under another. Such an error now [ends a transaction that has an ID](retry-is-given-the-denied-id.md).

**Tests.** `an_id_is_spent_by_a_payment_that_writes_nothing_and_by_no_other_failure` in the row store's `tests/session/ids.rs`, and `a_write_whose_parameters_are_refused_spends_its_id` in `protocol.rs`.

**Cost.** With autocommit off and an ID in hand, a malformed or refused write now opens a transaction, as one of an unknown table does. So after 1792 a client must end that one before it can write.
