"""On a MariaDB replica, a change to the database that a session is in already closes it, and so ends its global read lock.

It takes no fault. The session holds `FLUSH TABLES WITH READ LOCK`, as for a snapshot of the disk, and a payment commits meanwhile.
It then sends `COM_INIT_DB`, as `use d` does. The same befalls an operator on a member that has no majority.

Expected: OK, or an error in a session that stays open. The control commits nothing.
"""

from lib import *
from wire import Wire, error_of

cluster = with_probe()
cluster.sql("CREATE USER operator IDENTIFIED BY 'p'; GRANT RELOAD, SELECT ON *.* TO operator", user=None)
replica = cluster.roles()[1][0]
cluster.catch_up(replica)
session = Wire(cluster.port + replica, user="operator")
need(not error_of(session.query("FLUSH TABLES WITH READ LOCK")), "it has no lock")
if not CONTROL:
    cluster.sql("INSERT INTO probe VALUES ()")
answer = error_of(session.command(b"\2d"))
after = error_of(session.query("SELECT 1"))
verdict(after, f"the change of database got {answer}, and the next query {after}")
