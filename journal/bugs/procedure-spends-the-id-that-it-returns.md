# A procedure spent the ID that it had just returned

**Found by** an independent check of clients' records against the promises.

**How it showed.** A procedure selected `synod_txn_id()` and then ran a `DELETE` of no rows. The client paid under that ID, which read `aborted`.

**Cause.** With autocommit on, the `DELETE` was a transaction and spent the ID. The client could not see that.

**Fix.** The ID becomes [doubtful](read-spends-an-id.md) instead, so the payment reads `unclear`. To get a definite answer, fetch the ID last.

**Tests.** The script of this name, and `no-id-misleads`, in `tests/fixed-bugs`.
