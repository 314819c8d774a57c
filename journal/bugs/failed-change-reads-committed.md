# A schema change that had failed read `committed`

**Found by** a review of the manual's caveats against the promises.

**How it showed.** `ALTER TABLE ... ADD UNIQUE` got 1062, and its ID read `committed`. A migration that had lost the answer would go on without its key.

**Cause.** A change is logged before it runs. Members listed a failed one as void only while the cluster followed another server.

**Fix.** They always do, and `synod txn` asks them. Two things had relied on there being at most one void change in an epoch, at its end:

- A member that lags looked only at the epoch's last record. It now reads the part of the log that it has yet to apply, and waits if the ID is a schema change there.
- The list keeps 10,000 IDs. It now drops the last of an epoch only after all others, so failures cannot push out a change that lost its primary.

**Cost.** Each failed change rewrites and syncs that list. A member that lags by more than it can read in 5 s says `pending`.

**What is left.** After 10,000 later failures, a failed change reads `committed` again.
A change that fails after a part of it took effect reads `committed`.

**Tests.** `failed-change-reads-committed` and `no-id-misleads` in `tests/fixed-bugs`, and the list's unit test.
