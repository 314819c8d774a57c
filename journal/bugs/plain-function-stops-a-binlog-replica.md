# A plain function stopped a replica with a binlog of its own

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** `CREATE FUNCTION` without `DETERMINISTIC` stopped such a replica with 1418.

**Cause.** The members trust such functions, and a stock server with a binlog does not.

**Fix.** A replica is sent an `EXECUTE IMMEDIATE` that chooses between two texts. One that would refuse the function declares it `READS SQL DATA`, which limits nothing. Any other gets the cluster's text.
Refusing such functions would stop ordinary migrations, and a setting in the manual would leave the replica to stop by default.

**Cost.** On such a replica the function's `SQL_DATA_ACCESS` differs. An error there shows the statement in hexadecimal digits.

**Tests.** `tests/fixed-bugs/plain-function-stops-a-binlog-replica.py`, and `binlog-replica-follows-functions-and-sequences.py` beside it.
