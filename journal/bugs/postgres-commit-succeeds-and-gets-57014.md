# On PostgreSQL a request committed, and ended in 57014

**Found by** an independent test of what SQL sessions see. A check of clients' records had 34 requests that committed and ended in 57014 or 57P01.

**Causes.** A commit that flushes waits at the barrier. A cancel or a timeout stayed pending meanwhile, and was raised after the commit.
And a request such as `COMMIT; SELECT synod_txn_id()` can be cancelled in its second half, as on any PostgreSQL. The manual had made that an exception.

**Fix.** The client's own commit drops a pending cancel and its statement's time limit. That is not enough, since a cancel can come a moment later.
So once a request has committed, the gate turns each error that invites a retry into 08007, "transaction resolution unknown", and names the true one in the message.

**Not chosen.** 40003 means much the same, but is in the class that programs retry. Changing every error would hide a plain mistake in a script of many transactions.
The steps of `CREATE INDEX CONCURRENTLY` do not count as commits, because migration tools look for its 55P03.

**Cost.** A cancel that arrives during a commit is lost for the rest of its request. A pool may close a connection that got 08007.

**Tests.** [The script](../../tests/fixed-bugs/postgres-commit-succeeds-and-gets-57014.py), and [each way to commit with each way to fail](../../tests/fixed-bugs/postgres-error-denies-a-commit-in-no-shape.py).
