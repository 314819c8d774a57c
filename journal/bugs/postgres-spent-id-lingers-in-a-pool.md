# A spent ID lingered in a pool

**Found by** an independent test of PostgreSQL's transaction IDs. It came with the fix that keeps a spent ID on its session, so that a hidden retry reads `unclear`. Neither half gives a wrong answer.

**The next user (fixed).** After a declined payment, `BEGIN; UPDATE ...; SELECT synod_txn_id()` got the old ID, and its payment read `unclear`.
Now a block that writes and then asks makes the old ID `unclear`, which is true whether or not the block is a retry, and draws a new one. That costs one round of the log.
A request that has called a user's function still gets the old ID, and so does a write outside `BEGIN`.
`tests/fixed-bugs/postgres-pools-next-user-gets-a-spent-id.py` shows it.

**Another role (fixed).** Its lookup said `pending` while the connection was idle. To say `aborted`, the cluster must bar a retry, and it does so by closing the session.
Letting any role do that was considered and dropped: IDs are consecutive, so any role could close the sessions of others. Letting the ID go without closing the session would bring back `aborted` for a retry that commits.
But no driver retries a write that has succeeded, so [its count now lets the ID go](postgres-declined-payment-reads-unclear.md). After an error the other role still hears `pending`. `tests/fixed-bugs/postgres-spent-id-lingers-in-a-pool.py` shows it.
