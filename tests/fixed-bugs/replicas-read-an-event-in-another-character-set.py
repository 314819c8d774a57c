"""Replicas parse CREATE EVENT and ALTER EVENT without the client's character set and collation.

  text       a latin1 client makes an event that inserts 'Gebühr'
  name       a latin1 client makes an event of that name
  collation  a client with utf8mb4_bin makes an event that inserts the value of 'a' = 'A'
Then the primary is switched over.
Expected: all members have the same event, and it writes the same on each primary.
What happens: `name` stops both replicas, and so all writes. Otherwise `synod verify` passes, but on the next primary
the event writes nothing (`text`) or another value (`collation`). With `control` the client keeps the server's character set and collation.
It is played on request.
"""

import sys

from lib import CONTROL, verdict, wait, with_probe

CASES = {
    "collation": (dict(init_command="SET NAMES utf8mb4 COLLATE utf8mb4_bin"), "fee", "'a' = 'A'"),
    "text": (dict(charset="latin1"), "fee", "'Gebühr'"),
    "name": (dict(charset="latin1"), "`gebühr`", "1"),
}

for case in [it for it in CASES if it in sys.argv[3:]] or CASES:
    client, name, value = CASES[case]
    cluster = with_probe(case, cnf="event_scheduler = ON")
    cluster.sql("CREATE TABLE entry (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(20))")
    event = f"CREATE EVENT {name} ON SCHEDULE EVERY 1 SECOND DO INSERT INTO entry (note) VALUES ({value})"
    cluster.ask(event, **({} if CONTROL else client))
    notes = lambda: {it for (it,) in cluster.sql("SELECT note FROM entry")}
    before = wait(notes, 8)
    if harm := cluster.harm():
        verdict(True, f"{case}: {harm}")
    cluster.make_primary(cluster.replicas()[0])
    wait(lambda: cluster.sql("DELETE FROM entry", "SELECT 1"))
    if (after := wait(notes, 8)) != before:
        verdict(True, f"{case}: the event wrote {before} before the switchover, and {after} after it")
    cluster.remove()
verdict(False, "no harm seen")
