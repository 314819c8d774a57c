"""After one member's power cut and two switchovers, every VACUUM of a table fails on the other PostgreSQL members.

A power cut keeps a page of a visibility map, and loses its note, so the server is given a blank page. As the primary, it locks a
frozen row, as any foreign key does. It finds no bit to clear, and so tells the replicas to clear none. The next primary's vacuum skips
that page, and raises `relfrozenxid` beyond the lock.

Expected: VACUUM succeeds. The control has a kill in the place of the power cut.
"""

import os

from lib import CONTROL, need, verdict, wait_for
from pgscene import restart_point_everywhere
from stresskit import Rig

rig = Rig("postgres", size="4G", cnf="shared_buffers = 1MB")
rig.sql("CREATE TABLE ticket (id int PRIMARY KEY, body text)")
rig.sql("INSERT INTO ticket SELECT n, repeat('x', 100) FROM generate_series(1, 20000) n")
rig.sql("CREATE TABLE other (id int PRIMARY KEY, body text)")
IS_VISIBLE = "SELECT relallvisible = relpages FROM pg_class WHERE relname = 'ticket'"
wait_for("a vacuum", lambda: rig.sql("VACUUM (FREEZE, ANALYZE) ticket", IS_VISIBLE)[0][0])
restart_point_everywhere(rig.c)
member = rig.c.replicas()[0]
[(file,)] = rig.sql("SELECT pg_relation_filepath('ticket')")
with open(f"{rig.home(member)}/store/engine/data/{file}_vm", "rb", 0) as bits:
    before = bits.read()
    rig.sql("DELETE FROM ticket WHERE id = 20000")
    rig.sql("INSERT INTO other SELECT n, repeat('x', 200) FROM generate_series(1, 40000) n")
    wait_for("the map to leave the cache", lambda: os.pread(bits.fileno(), 8192, 0) != before)
    # The kernel writes files back in any order.
    os.fdatasync(bits.fileno())
if CONTROL:
    rig.stop(member), rig.start(member)
else:
    rig.cut_power([member], torn=False), rig.boot(member)
need(rig.well(), "the member did not return")
rig.c.make_primary(member)
wait_for("the lock", lambda: rig.sql("SELECT id FROM ticket WHERE id = 1 FOR KEY SHARE"))
need(rig.well() == member, "the primary has changed")
rig.c.make_primary(member % 3 + 1)
wait_for("a vacuum", lambda: rig.c.sql("VACUUM FREEZE ticket", "SELECT 1"))
rig.sql("DELETE FROM ticket WHERE id = 2")
answers = [rig.ask("VACUUM ticket"), rig.ask("VACUUM FULL ticket")]
verdict(any(answers), f"VACUUM and VACUUM FULL got {answers}")
