# On the row store, half a payment committed after a failed implicit commit

**Found by** an independent test of clients.

**Problem.** A schema change's commit got 1146 and lost the debit. The credit then committed alone.

**Cause.** Only a failed `BEGIN` doomed the rest.

**Fix.** Any implicit commit of writes that fails dooms it.

**Cost.** The client must then end the transaction.

**Tests.** `tests/fixed-bugs/row-store-failed-implicit-commit-keeps-half.py`.
