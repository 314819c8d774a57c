"""On the row store and MariaDB, a lookup says `aborted` and leaves the locks, if the transaction is in the middle of a statement.

More cases: unread, mariadb
A payment has debited one account, and waits for another with MariaDB's usual lock timeout of 50 s. In `unread` it has default
settings, and its client has stopped reading a large result. Its ID is looked up, and a retry debits the same account.

Expected: the retry gets the row.
Happens: it gets 1205, again and again.
In the control the transaction is idle.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="mariadb" if "mariadb" in sys.argv else "rowstore")
cluster.sql(ACCOUNTS, "CREATE TABLE note (id INT PRIMARY KEY, body LONGTEXT)")
debit = "UPDATE account SET balance = balance - 1 WHERE id = "
holder, session = cluster.connect(), cluster.connect()
if "unread" in sys.argv:
    cluster.sql(*[f"INSERT INTO note VALUES ({key}, '{'x' * 200_000}')" for key in range(200)])
else:
    must(holder, "BEGIN", debit + "2")
    must(session, "SET innodb_lock_wait_timeout = 50")
[(txn,)] = must(session, "BEGIN", debit + "1", "SELECT synod_txn_id()")
if not CONTROL:
    statement = "SELECT * FROM note" if "unread" in sys.argv else debit + "2"
    session._execute_command(pymysql.constants.COMMAND.COM_QUERY, statement)
    wait_for("the statement", lambda: statement in str(cluster.sql("SHOW PROCESSLIST")))
need(cluster.sql(f"SELECT synod_txn_status('{txn}')") == (("aborted",),), "it does not read aborted")
retry = f"SET innodb_lock_wait_timeout = 5; {debit}1"
is_free = wait(lambda: run(holder, "SELECT 1") and not failed(cluster.ask(retry)), 14)
verdict(not is_free, "the retry got the row" if is_free else f"15 s after the lookup, the retry gets {run.message}")
