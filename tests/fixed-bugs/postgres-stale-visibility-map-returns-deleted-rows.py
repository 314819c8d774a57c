"""After a power cut and a later return to the last release, a PostgreSQL member shows deleted rows, and goes on after the next upgrade.

A power cut keeps a page of a visibility map, and loses its note. The server is then given a blank page, and so has no bit to clear
when rows are deleted. But the page on the disk keeps its bits, and they count again as soon as the notes are ignored or made anew.

Expected: a count by the index equals that of the rows. The control has a kill in the place of the power cut.
In the place of that release it leaves the file by which the store knows that one has run, and so makes the notes anew.
"""

import os

from lib import CONTROL, need, verdict, wait_for, write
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
rig.sql("DELETE FROM ticket WHERE id <= 1000")
restart_point_everywhere(rig.c)


def count_after_a_start(with_new_notes):
    with rig.lock:
        rig.stop(member)
        if with_new_notes:
            write(f"{rig.home(member)}/store/engine/data/synod_written", "")
        rig.start(member)
    need(rig.well(), "the member did not return")
    return rig.ask("SELECT count(*) FROM ticket WHERE id <= 1000", n=member)


counts = [count_after_a_start(it) for it in (False, True)]
need(all(isinstance(it, list) for it in counts), counts)
verdict(
    counts != [[(0,)]] * 2,
    f"deleted rows that member {member} counts with its notes, and with new ones: {counts}",
)
