# A privileged account's writes were in no log

**Found by** a review of the manual's caveats.

**Problem.** On MariaDB a payment with `wsrep_on` and `sql_log_bin` off got OK, and was gone after a switchover. So was a `DELETE FROM mysql.user`.

**Cause.** The server offers neither to its provider, nor a schema change under `wsrep_osu_method = RSU`. Its own guard, `DISALLOW_LOCAL_GTID`, holds only while `sql_log_bin` is on.

**Fix.** For clients on the network and for events, the assignment of either variable fails, which covers `SET STATEMENT`, stored programs and `LOCK TABLES` in one place. A write lock on an Aria or MyISAM table of `mysql` is refused outside a logged change. The first rule exempted every kind of statement that can be logged, and `CREATE TEMPORARY TABLE ... SELECT f()` went through it.
The second refused `LOCK TABLES ... WRITE` on such a table, which changes nothing, and broke a fault test. That is allowed now. The server does not tell what a statement writes under it, so all writes are refused until it ends.

**Cost.** Both get 1235. The socket file keeps them, for repairs. Statistics and log tables stay each member's own.

**Tests.** `tests/fixed-bugs/unlogged-write-is-lost.py` and `no-client-writes-beside-the-log.py`.
