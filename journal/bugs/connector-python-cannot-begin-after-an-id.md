# Connector/Python refuses `start_transaction()` after `synod_txn_id()` (open)

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** With autocommit off the driver raises "Transaction already in progress", before it sends anything.

**Cause.** Answers [show an open transaction](manual-pool-shares-an-id.md) while the session holds an ID, since Connector/J would otherwise send no `ROLLBACK`.

**Fix.** None. The two drivers need opposite flags in the same answer. Both scripts were played on MariaDB with the flag, and on 97bbc832, which lacks it:

| | Connector/Python | Connector/J in a pool |
|---|---|---|
| with the flag | raises | right |
| without it | right | two abandoned payments read `committed` |

So only telling the drivers apart could serve both. That was weighed, and not built. The text with which a driver sets `autocommit` may be any program's, and a wrong guess gives a wrong `committed`.
A login names its driver, but MariaDB shows that to no plugin, and the row store does not ask for it.

**Cost.** A program must begin before it asks, or leave `start_transaction()` out. On a stock server the same holds after any read of a table.

**Tests.** `tests/known-bugs/connector-python-cannot-begin-after-an-id.py`.
