# The lookup of a declined call aborted the next user's payment

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** A `CALL` declined its payment, and its connection went back to a pool. The lookup of its ID closed that connection in the next user's transaction.

**Cause.** The session still held the ID, [as a doubtful one](read-spends-an-id.md), and a lookup fences whoever holds an ID.

**Fix.** While such a session runs a later request or has a transaction open, a lookup waits, and says `pending` if that lasts. A commit then makes the ID `unclear`, and a rollback `aborted`.

**An option that lost,** without a trial: release the ID and say `aborted`. The call may have been a check, with the payment still on its way.

**What is left.** For that reason a lookup still closes such a connection while it is idle, and [waits for only ten seconds](lookup-leaves-a-lost-payment-open.md).

**Test.** That script in `tests/fixed-bugs`.
