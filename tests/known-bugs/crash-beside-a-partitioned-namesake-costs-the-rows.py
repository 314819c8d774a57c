"""On MariaDB, a crash inside a plain `CREATE TABLE` costs that member its rows, if a column is named like a partitioned table.

A replica is killed just as it has run the change. It is played on request.

Expected: it keeps its rows, since the change does not touch that table.
Happens: it is rebuilt. The control gives the partitioned table another name.
"""

from lib import *

cluster = with_probe(env=killed_at_the_end())
cluster.sql(
    f"CREATE TABLE {'ledger' if CONTROL else 'payments'} (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2"
)
cluster.rest()
_, (member, _) = cluster.roles()
cluster.arm(member)
cluster.sql("CREATE TABLE invoice (id INT PRIMARY KEY, payments INT)")
wait_for("the crash", lambda: not cluster.is_armed(member) and not cluster.pid(f"m{member}/store"))
need(cluster.revive(), "the member has not come back")
harm = cluster.harm("SHOW TABLES")
verdict(harm, harm or "the member has kept its rows")
