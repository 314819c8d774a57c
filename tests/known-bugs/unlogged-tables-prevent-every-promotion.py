"""A database has 1,200 unlogged tables, each with a key and a column of text, and a sync takes 4 ms. The primary crashes, and is
started again. A new primary must take writes.

A promotion makes and syncs a file for each unlogged relation, one by one. That takes longer than the five lease periods after which
the watchdog ends a term. The next member fares the same, and so on without end. The control's tables are logged.

Only a database from 97bbc832 can have such tables, since `UNLOGGED` is now ignored. The script marks them in the catalog, and has
`TRUNCATE` make their files.

It takes minutes.
"""

import glob
import time

from lib import CONTROL, need, slow_disk, slow_down, verdict, wait
from pgmember import Members

environment = slow_disk(sync_ms=4)
cluster = Members().create(env=environment)
tables = [f"t{it}" for it in range(1200)]
cluster.sql("CREATE TABLE probe (id int)", *[f"CREATE TABLE {it} (id int PRIMARY KEY, note text)" for it in tables])
if not CONTROL:
    cluster.admin("UPDATE pg_class SET relpersistence = 'u' WHERE oid >= 't0'::regclass")
    cluster.sql(*[f"TRUNCATE {it}" for it in tables])
    marks = glob.glob(f"{cluster.data(cluster.roles()[0])}/base/*/*_init")
    need(len(marks) == 4 * len(tables), f"{len(marks)} relations are unlogged")
cluster.checkpoint_all()
primary, _ = cluster.roles()
slow_down(cluster.dir)
cluster.crash(primary)
began = time.monotonic()
cluster.start(primary, env=environment)
writes = wait(lambda: cluster.sql("INSERT INTO probe VALUES (1)", connect_timeout=2) == [], 120, 0.5)
gap = time.monotonic() - began
ended = {it: cluster.output(it).count("its engine does not respond") for it in cluster.members}
verdict(
    not writes or gap > 10,
    f"no write for {'over ' * (not writes)}{gap:.0f} s; terms that the watchdog has ended: {ended}",
)
