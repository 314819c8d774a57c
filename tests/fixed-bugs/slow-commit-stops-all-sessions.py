"""One session makes 6,000 temporary tables with `ON COMMIT DROP`, and commits. Another inserts rows into a table of its own all the while.
It must not wait for that commit, and the primary must keep its lease.

The library counts the commit as begun before the server drops those tables, and every other request waits for it. The control drops
the same tables with `DISCARD TEMP` just before the commit.
It is played on request.
"""

import itertools
import threading
import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE TABLE probe (id int)")
cluster.roles()
times = [time.monotonic()]


def probe():
    while True:
        if cluster.ask("INSERT INTO probe VALUES (1)") == []:
            times.append(time.monotonic())


threading.Thread(target=probe, daemon=True).start()
make = "DO $$BEGIN FOR n IN 1..6000 LOOP EXECUTE format('CREATE TEMP TABLE t%s (id int PRIMARY KEY, note text) ON COMMIT DROP', n); END LOOP; END$$"
answer = cluster.ask("BEGIN", make, "DISCARD TEMP" if CONTROL else "SELECT 1", "COMMIT")
ended = time.monotonic()
wait(lambda: times[-1] > ended)
gap = max(after - before for before, after in itertools.pairwise(times))
verdict(
    gap > 1 or answer,
    f"the other session's longest wait was {gap:.1f} s; the commit gave {answer or 'no error'}; {cluster.synod('status').splitlines()[0]}",
)
