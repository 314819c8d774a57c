"""On MariaDB, a dropped account logs in at a replica that cannot catch up, and keeps its session once that has.

Expected: it never reads a commit from after its `DROP USER`, not even with local reads. The control logs in after the catching up.
"""

from lib import *

cluster = Cluster().create("--lease", "10s")
cluster.sql(ACCOUNTS)
cluster.sql("CREATE USER clerk IDENTIFIED BY 'old'; GRANT SELECT ON d.* TO clerk", user=None)
replica = cluster.roles()[1][0]
cluster.sql("SELECT * FROM account", member=replica)
cluster.send(f"m{replica}/log", signal.SIGCONT if CONTROL else signal.SIGSTOP)
cluster.sql("DROP USER clerk", user=None)
cluster.sql("UPDATE account SET balance = 7")
try:
    late = cluster.connect(replica, user="clerk", password="old")
except pymysql.Error as error:
    verdict(False, f"the login got {error}")
run(late, "SET wsrep_sync_wait = 0")
cluster.send(f"m{replica}/log", signal.SIGCONT)
wait_for("the replica to catch up", lambda: cluster.sql("SELECT * FROM account", member=replica))
answer = run(late, "SELECT balance FROM account WHERE id = 1")
verdict(not failed(answer), f"its read got {answer}")
