"""On MariaDB, a member that has crashed gives new rows the numbers of deleted documents, so its FULLTEXT index hides them.
A start mends that, but not in three tables:

- `later` has its first deletion after the crash. InnoDB then sets its counter by the rows that are left, as in a stock server.
- `con` is named like a device, so the start gets its name wrong.
- `ignored` has its index set aside at the time, so the start cannot search it.

`mended` shows what should happen. In the control the member is stopped in good order.
"""

import signal

from lib import CONTROL, Cluster, need, verdict

TABLES = ("mended", "later", "con", "ignored")

cluster = Cluster().create("--lease", "3s")
primary, (replica, _) = cluster.roles()
for table in TABLES:
    cluster.sql(
        f"CREATE TABLE {table} (id INT PRIMARY KEY, t TEXT, FULLTEXT k (t))",
        f"INSERT {table} SELECT seq, 'stale' FROM seq_1_to_20",
    )
cluster.sql(*[f"DELETE FROM {table} WHERE id > 5" for table in TABLES if table != "later"])
# A schema change also puts all that came before it on the disk.
cluster.sql("ALTER TABLE ignored ALTER INDEX k IGNORED")
cluster.catch_up(replica)

cluster.kill(f"m{replica}/store", signal.SIGTERM if CONTROL else signal.SIGKILL)
cluster.start(replica, parts=["store"])
cluster.roles()
cluster.sql("DELETE FROM later WHERE id > 5")
cluster.catch_up(replica)
cluster.sql(*[f"INSERT {table} SELECT seq, 'fresh' FROM seq_21_to_40" for table in TABLES])
cluster.sql("ALTER TABLE ignored ALTER INDEX k NOT IGNORED")


def found(member):
    search = "SELECT COUNT(*) FROM {} WHERE MATCH (t) AGAINST ('fresh')"
    return {table: cluster.sql(search.format(table), member=member)[0][0] for table in TABLES}


right, seen = found(primary), found(replica)
need(set(right.values()) == {20}, f"the primary finds {right}")
verdict(seen != right, f"of 20 new rows the replica finds {seen}; verify says: {cluster.synod('verify')}")
