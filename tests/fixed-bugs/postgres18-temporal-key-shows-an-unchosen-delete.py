"""On PostgreSQL 18, a read through a temporal key shows a deletion that the log never chooses.

It is played on request. It needs PG18_PROGRAMS and PG18_LIBRARY: see pgkit.py.

1. A table has `PRIMARY KEY (room, during WITHOUT OVERLAPS)`. Room 1 has two bookings in January.
2. A transaction writes a row elsewhere, and reads those two bookings.
3. The primary is cut off. Another client deletes the second booking, and gets no answer.
4. The transaction reads again, with `room = 1 AND during && January`.
5. Another member takes over. It has both bookings: the deletion never committed.

Expected: the second read gives both bookings, or no answer (guarantee 12).
What happens: it gives one booking at once.
With `control` the same rule is an `EXCLUDE` constraint, and the read gets no answer.
"""

import time

from lib import CONTROL, need, verdict, wait_for
from pgcommits import Background
from pgkit import Pg

RULE = "EXCLUDE USING gist (room WITH =, during WITH &&)" if CONTROL else "PRIMARY KEY (room, during WITHOUT OVERLAPS)"
READ = "SELECT guest FROM booking WHERE room = 1 AND during && '[2027-01-01,2027-02-01)'"

cluster = Pg().create(major=18, relays=True)
old, others = cluster.roles()
cluster.sql(
    "CREATE EXTENSION btree_gist",
    f"CREATE TABLE booking (room int, during daterange, guest text, {RULE})",
    "CREATE TABLE audit (note text)",
    "INSERT INTO booking SELECT n, '[2026-06-01,2026-06-05)', 'eve' FROM generate_series(1, 5000) n",
    "INSERT INTO booking VALUES (1, '[2027-01-01,2027-01-05)', 'ann'), (1, '[2027-01-10,2027-01-15)', 'bob')",
    "ANALYZE booking",
)
need(cluster.sql("EXPLAIN " + READ)[0][0].startswith("Index Scan"), "the server has chosen another plan")
reader, writer = cluster.connect(), cluster.connect()
reader.execute("BEGIN")
reader.execute("INSERT INTO audit VALUES ('looked at room 1')")
need(len(reader.execute(READ).fetchall()) == 2, "the room has not two bookings")

for link in cluster.links_of(old):
    link.cut()
deletion = Background(lambda: writer.execute("DELETE FROM booking WHERE guest = 'bob'"))
time.sleep(0.4)
read = Background(lambda: reader.execute(READ).fetchall())
read.within(12)

new = wait_for("another primary", lambda: next((it for it in others if cluster.role(it) == "primary"), None))
truth = cluster.sql(READ, member=new)
need(deletion.within(12) != "ok" and len(truth) == 2, "the deletion has committed")
saw = read.result if read.answer == "ok" else "no answer"
verdict(read.answer == "ok" and sorted(saw) != sorted(truth), f"the read gave {saw}; the bookings were always {truth}")
