"""On PostgreSQL, a view that was made over 2^31 transactions ago gets 40001 at every read on a replica, and above `READ COMMITTED`.

An ordinary server has a view, and is then aged by `pg_resetwal`, with a `VACUUM FREEZE` before and after each step. It is adopted.

Expected: the view's row, as the ordinary server gives it. The bug: "has been changed since this snapshot was taken", at every try.
In the control the view is 2 billion transactions old, and not 3 billion.
"""

import os

from lib import CONTROL, PORT, need, succeed, verdict
from pgkit import Pg, StockPg, as_options

READ = "SELECT * FROM total"
SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ"
XIDS_IN_A_FILE = 1 << 20


def freeze():
    origin.tool("vacuumdb", "--all", "--freeze", "--host=127.0.0.1", f"--port={origin.port}")


origin, cluster = StockPg("origin", PORT + 100), Pg()
origin.sql("CREATE TABLE account AS SELECT 100 balance; CREATE VIEW total AS SELECT sum(balance) FROM account")
origin.sql("GRANT SELECT ON total TO PUBLIC", "ALTER DATABASE template0 ALLOW_CONNECTIONS true")
for files in (1000, 1900) if CONTROL else (1400, 2800):
    freeze()
    origin.stop()
    origin.tool("pg_resetwal", f"--next-transaction-id={files * XIDS_IN_A_FILE}", origin.dir)
    origin.start()
freeze()
need(origin.sql(SNAPSHOT, READ) == [(100,)], "the ordinary server does not show the row")

password = {**os.environ, "PGPASSWORD": "unused"}
layout = ("--port", PORT, "--engine", "postgres", "--database", "d", "--lease", "3s", *as_options(cluster.settings()))
source = f"postgresql://postgres@127.0.0.1:{origin.port}/postgres"
succeed(cluster.command("up", "--no-start", *layout, *cluster.LOGIN, "--adopt", source, env=password))
origin.hand_over(cluster)
primary, [replica, _] = cluster.roles()
found = [cluster.ask(SNAPSHOT, READ, member=primary), *(cluster.strong(READ, replica) for _ in range(2))]
verdict(any("has been changed" in it for it in found), f"on the primary, and twice on a replica: {found}")
