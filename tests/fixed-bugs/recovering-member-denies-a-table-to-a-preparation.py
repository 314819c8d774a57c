"""On MariaDB, a member that is catching up from an empty disk tells a client that an old table does not exist.

A replica has served the table, and loses its store's folder. While it replays the log, a client with `wsrep_sync_wait = 0` prepares
a SELECT on that table by the binary protocol, as Connector/J with server-side statements and sqlx do.

Expected: 1040, or success. Such a read "never goes backward", and a store "serves nothing until it has applied the log".
What happens: 1146. With `control` the SELECT is sent as text. It depends on timing.
"""

import collections

import pymysql
from lib import CONTROL, Cluster, code_of, run, verdict, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql(*(f"CREATE TABLE t{n} (id INT PRIMARY KEY)" for n in range(60)))
member, seen, SQL = cluster.roles()[1][0], collections.Counter(), "SELECT id FROM t59"
cluster.sql(SQL, member=member)
cluster.lose_rows(member), cluster.start(member, parts=["store"])


def serves():
    with cluster.connect(member, timeout=5) as session:
        if run(session, "SET wsrep_sync_wait = 0") != ():
            return False
        try:
            session._execute_command(0x03 if CONTROL else 0x16, SQL), session._read_packet()
            return True
        except pymysql.Error as error:
            seen[code_of(error)] += 1


wait_for("the member to serve", serves, 90)
verdict(seen[1146], f"before it served the table, it answered {dict(seen)}")
