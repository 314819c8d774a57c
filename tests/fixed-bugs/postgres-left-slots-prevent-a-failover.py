"""Replication slots that are left on former primaries fill their disks. Those members stop for good, and no failover is possible.

It needs root, for the small disks. It takes minutes.

1. Each store has a disk of 400 MB. A consumer has a logical slot, which it made through the router.
2. There are two switchovers, as in a rolling upgrade. After each the consumer makes its slot anew, and keeps up with it.
3. Clients write 450 MB of WAL, while the tables stay small.
4. The primary crashes.

Expected: the other two go on (guarantee 17).
What happens: they have kept all that WAL for slots that no client of the router can see or advance. Nobody takes over.
With `control` there are no switchovers.
"""

import os
import time

from lib import CONTROL, one_line, verdict, wait
from pgkit import PgOnSmallDisks

SLOT = "SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')"


cluster = PgOnSmallDisks("400M").create(conf="wal_level = logical\nmax_wal_size = 48MB\nmin_wal_size = 32MB")
_, replicas = cluster.roles()
cluster.sql(
    "CREATE TABLE filler (body text)", "ALTER TABLE filler ALTER body SET STORAGE EXTERNAL", "CREATE TABLE probe ()"
)
cluster.admin(SLOT)
for member in [] if CONTROL else replicas:
    cluster.switch_to(member)
    cluster.admin(SLOT)
for _ in range(90):
    cluster.sql("INSERT INTO filler VALUES (repeat('x', 5000000))", "TRUNCATE filler")
    cluster.admin("SELECT pg_replication_slot_advance('consumer', pg_current_wal_flush_lsn())")
    time.sleep(0.15)

segments = {it: len(os.listdir(cluster.data(it) + "/pg_wal")) for it in cluster.members}
cluster.crash(cluster.primary())
takes_writes = wait(lambda: cluster.ask("INSERT INTO probe DEFAULT VALUES") == [], 45)
verdict(not takes_writes, f"files in pg_wal: {segments}; after the crash: {one_line(cluster.synod('status'), 90)}")
