# A spent ID lingered in a pool

**Found by** an independent test of PostgreSQL's transaction IDs. It came with the fix that keeps a spent ID on its session, so that a hidden retry reads `unclear`. Neither half gives a wrong answer.

**The next user (fixed).** After a declined payment, `BEGIN; UPDATE ...; SELECT synod_txn_id()` got the old ID, and its payment read `unclear`.
Now a block that writes and then asks makes the old ID `unclear`, which is true whether or not the block is a retry, and draws a new one. That costs one round of the log.
A request that has called a user's function still gets the old ID, and so does a write outside `BEGIN`.
`tests/fixed-bugs/postgres-pools-next-user-gets-a-spent-id.py` shows it.

**Another role (open).** Its lookup says `pending` while the connection is idle. To say `aborted`, the cluster must bar a retry, and it does so by closing the session.
Letting any role do that was considered and dropped: IDs are consecutive, so any role could close the sessions of others. Letting the ID go without closing the session would bring back `aborted` for a retry that commits.
Letting it go after a write's count [was tried, and did just that](postgres-declined-payment-reads-unclear.md). `tests/known-bugs/postgres-spent-id-lingers-in-a-pool.py` shows it.
