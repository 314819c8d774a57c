"""No backup can be restored once the cluster has more than ten replication origins, as it has with eleven subscriptions.

1. The options file raises `max_replication_slots`. The cluster subscribes to eleven publications of an ordinary server, and
   each delivers a row.
2. `backup create` succeeds.
3. `synod restore`, with the same options file.

Expected: the restored cluster has the rows.
What happens: the restore fails, and its message advises to raise the setting that is raised already.
With `control` there are nine subscriptions.
"""

from lib import CONTROL, PORT, WORK, verdict, wait_for
from pgkit import MAJOR, Pg, StockPg

COUNT = 9 if CONTROL else 11
CONF = "max_replication_slots = 30\nmax_logical_replication_workers = 15\nmax_worker_processes = 24"
CONF += "\nmax_active_replication_origins = 30" if MAJOR == "18" else ""
TABLE = "CREATE TABLE sale (shop int PRIMARY KEY)"

shops = StockPg("shops", PORT + 100, "wal_level = logical\nmax_replication_slots = 30\nmax_wal_senders = 30")
cluster = Pg().create(conf=CONF)
cluster.roles()
shops.sql(TABLE)
cluster.sql(TABLE)
for shop in range(COUNT):
    shops.sql(f"CREATE PUBLICATION p{shop} FOR TABLE sale WHERE (shop = {shop})")
    cluster.admin(
        f"CREATE SUBSCRIPTION s{shop} CONNECTION '{shops.conninfo()}' PUBLICATION p{shop} WITH (copy_data = off)"
    )
    shops.sql(f"INSERT INTO sale VALUES ({shop})")
wait_for("all sales", lambda: cluster.sql("SELECT count(*) FROM sale") == [(COUNT,)])
shops.stop()
cluster.checkpoint_all()
cluster.backup(f"{WORK}/place")

restored = Pg("restored", PORT + 50)
status, said = restored.restore(f"{WORK}/place", conf=CONF)
verdict(
    status or restored.up().sql("SELECT count(*) FROM sale") != [(COUNT,)], f"the restore gave {status}: {said[-400:]}"
)
