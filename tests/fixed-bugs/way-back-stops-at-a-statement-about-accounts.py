"""The closed server stops following the cluster at a statement about accounts, which it gets inside a compound statement.

It has the global `sql_safe_updates`. The cut-over's own `DROP USER` then fails in the procedures, so it gets no commit at all.

With `filter`, it has `replicate_wild_do_table` instead, as the manual advises, and the password of an account changes that only
the cluster has. The filter no longer leaves that out.

With `chain`, it has `log_slave_updates` and a replica of its own, and the statement is in a versioned comment. It logs just the
end of that comment, and its replica stops.

Expected: a later commit arrives. The control lacks the setting, the change or the comment.

More cases: filter, chain
"""

import sys

from lib import CONTROL, Stock, succeed, verdict, wait_for
from moving import OLD_PORT, OldMariaDB

IS_FILTER, IS_CHAIN = "filter" in sys.argv, "chain" in sys.argv
if IS_FILTER:
    option, change = "--replicate-wild-do-table=d.%", "DO 0" if CONTROL else "ALTER USER u IDENTIFIED BY 'q'"
elif IS_CHAIN:
    option, change = "--log-slave-updates", "CREATE USER fresh" if CONTROL else "/*!50000 CREATE USER fresh */"
else:
    option, change = f"--sql-safe-updates={int(not CONTROL)}", "DO 0"
last = old = OldMariaDB(option)
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)")
cluster = old.adopt()
if IS_CHAIN:
    last = Stock("last")
    source = f"MASTER_HOST = '127.0.0.1', MASTER_PORT = {OLD_PORT}, MASTER_USER = 'mover', MASTER_PASSWORD = 'p'"
    last.sql("SET GLOBAL server_id = 9", f"CHANGE MASTER TO {source}, MASTER_USE_GTID = slave_pos", "START SLAVE")
    wait_for("the replica", lambda: last.sql("SELECT COUNT(*) FROM d.t"))
succeed(old.cut_over())
old.connect = lambda **how: old.login("mover", **how)
old.follow_the_cluster(cluster)
cluster.sql(change, "INSERT t VALUES (1)", user="mover")
wait_for("the commit", lambda: last.sql("SELECT * FROM d.t") or last.replica_status()["Last_SQL_Errno"])
error = last.replica_status()["Last_SQL_Error"]
verdict(error, error or "the commit has arrived")
