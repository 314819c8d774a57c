# A lookup left a lost payment open

**Found by** an independent test of the second fixes to transaction IDs.

**How it showed.** A client with a doubtful ID paid, and went silent before its `COMMIT`. The ID stayed `pending`, and the payment's locks kept the retry out, on MariaDB and on the row store.

**Cause.** [An earlier fix](lookup-of-a-declined-call-aborts-the-next-payment.md) spared such a transaction, since it may belong to a pool's next user. It set no limit.

**Fix.** It is spared for ten seconds from the first lookup. The next lookup then aborts it.

**An option that lost,** without a trial: abort it after a second or two of silence. Only time tells the two cases apart, and a next user who pauses for one lookup, which waits five seconds, must still commit.

**Cost.** Such a lost payment keeps its locks for those ten seconds. A next user's transaction that outlasts them is rolled back, and its connection is closed.

**Test.** That script in `tests/fixed-bugs`.
