"""A database has 1,200 unlogged tables, each with a key and a column of text, and a sync takes 4 ms. The primary crashes, and is
started again. A new primary must take writes.

A promotion makes and syncs a file for each unlogged relation, one by one. That takes longer than the five lease periods after which
the watchdog ends a term. The next member fares the same, and so on without end. The control's tables are logged.

It takes minutes.
"""

import time

from lib import CONTROL, slow_disk, slow_down, verdict, wait
from pgmember import Members

environment = slow_disk(sync_ms=4)
cluster = Members().create(env=environment)
kind = "" if CONTROL else "UNLOGGED"
cluster.sql(
    *[f"CREATE {kind} TABLE t{it} (id int PRIMARY KEY, note text)" for it in range(1200)], "CREATE TABLE probe (id int)"
)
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
