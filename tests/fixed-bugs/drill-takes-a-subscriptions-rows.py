"""On PostgreSQL, the restore drill takes rows away from the real cluster, if that subscribes to another database.

Steps: the cluster subscribes to a publication of a second one. Back it up, restore it as the drill does, and start the result.
Switch the real cluster's primary over. Then insert three rows at the publisher, end the drill, and insert a fifth.
Expected: the real cluster gets all five rows, and the restored one stays at its point. The drill "does the cluster no harm"
(operating/backups.md).
Happens: the restored cluster runs the subscription too, and takes its slot as soon as that is free. The real cluster never gets
the three rows, and says nothing. It depends on timing, so the switchover is repeated.
With `control` the restored cluster is not started.
"""

import time

from lib import CONTROL, PORT, WORK, succeed, verdict, wait, wait_for, write
from postgres import Postgres

place = f"{WORK}/place"
ids = lambda it: [row[0] for row in it.sql("SELECT id FROM payment ORDER BY id")]
write(f"{WORK}/publisher.conf", "wal_level = logical\n")
publisher = Postgres("p", PORT + 100).create(
    "--lease", "3s", members=1, postgres__options_file=f"{WORK}/publisher.conf"
)
cluster = Postgres().create("--lease", "3s")
cluster.follow(place)
for it in (publisher, cluster):
    it.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
publisher.sql("INSERT INTO payment VALUES (1)", "CREATE PUBLICATION feed FOR TABLE payment")
source = "host=127.0.0.1 port={} dbname=d user={user} password={password}".format(
    publisher.port + 1, **publisher.superuser()
)
cluster.sql(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed", **cluster.superuser())
wait_for("the subscription", lambda: cluster.sql("SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
cluster.backup(place)
cluster.wait_for_the_archive()

drill = Postgres("r", PORT + 50)
succeed(drill.restore(place, "--lease", "3s"))
if not CONTROL:
    drill.up()
has_slot = lambda: not CONTROL and drill.sql("SELECT 1 FROM pg_stat_subscription WHERE received_lsn IS NOT NULL")
for _ in range(1 if CONTROL else 8):
    cluster.make_primary(cluster.replicas()[0])
    if wait(has_slot, 6):
        break
publisher.sql("INSERT INTO payment VALUES (2), (3), (4)")
time.sleep(12)
in_drill = None if CONTROL else ids(drill)
drill.command("down")
publisher.sql("INSERT INTO payment VALUES (5)")
wait_for("the last row", lambda: 5 in ids(cluster))
verdict(
    ids(cluster) != [1, 2, 3, 4, 5],
    f"the publisher has {ids(publisher)}, and the cluster {ids(cluster)}; the drill had {in_drill}",
)
