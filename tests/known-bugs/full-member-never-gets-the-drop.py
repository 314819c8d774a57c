"""A member whose disk is full is never sent the DROP TABLE that would make room on it.

Give `rowstore` (the default), `mariadb` or `postgres` after the port.

1. A table takes 100 MB of each member's 2 GB. All disks fill up to their reserve, one replica's by 3 MB more, and
   writes are refused. Except on PostgreSQL, only that replica's disk fills.
2. The operator drops the table, as the runbook says. Two members have room again, and writes resume.

Expected: the third applies the DROP too, and all are well within 90 s.
What happens: the leader sends it no entries while it has no room, and only those entries would give it any.
With `control` that replica's disk has 30 MB left, and the others do not fill.
It is played on request.

More cases: mariadb, postgres
"""

import os
import sys
import time

from lib import CONTROL, need, verdict, wait
from stresskit import Rig

engine = next((it for it in ("mariadb", "postgres") if it in sys.argv), "rowstore")
RESERVE = 64 << 20
rig = Rig(
    engine,
    size="2G",
    log__disk_reserve="64MiB",
    store__disk_reserve="64MiB",
    log__segment_size="1MiB",
    log__retention_minimum="1MiB",
    store__flush_interval="1s",
)
rig.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "CREATE TABLE old (id INT PRIMARY KEY, body VARCHAR(1000))")
for first in range(0, 100000, 2000):
    rig.sql(
        "INSERT INTO old VALUES " + ",".join(f"({n}, '{os.urandom(500).hex()}')" for n in range(first, first + 2000))
    )
ids = iter(range(1 << 30))
pay = lambda: rig.ask(f"INSERT INTO payment VALUES ({next(ids)})") == ()
wait(lambda: not pay(), 12, 0.5)  # The log is trimmed meanwhile.
primary = need(rig.well(), "not well")
fullest = primary % 3 + 1
for _ in range(4):  # The log gives up its spare files meanwhile.
    rig.fill(fullest, leave=RESERVE + ((30 if CONTROL else -11) << 20))
    for n in {1, 2, 3} - {fullest} if engine == "postgres" and not CONTROL else ():
        rig.fill(n, leave=RESERVE - (8 << 20))
    time.sleep(2)
need(wait(lambda: rig.ask("DROP TABLE old") == (), 20), "the DROP was refused")
need(wait(pay, 30), "writes did not resume")
head = rig.c.head()
applied = lambda: next(it["applied"] or 0 for it in rig.c.status()["members"] if it["id"] == fullest)
has_it = wait(lambda: pay() and applied() >= head, 90, 1)
free = [rig.free(n) >> 20 for n in (1, 2, 3)]
verdict(not has_it, f"member {fullest} has applied {applied()} of {rig.c.head()}; MiB free: {free}")
