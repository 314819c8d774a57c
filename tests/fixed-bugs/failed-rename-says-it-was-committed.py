"""On MariaDB, a `RENAME TABLE` of two tables that fails, and changes nothing, ends in "was committed".

A migration swaps two tables for their new versions. The first has a trigger, and a name that the second needs is still taken.

Expected: error 1050.
Seen: 1180. With `control` the first table has no trigger.
"""

from lib import CONTROL, Cluster, must, need, run, verdict

cluster = Cluster().create("--lease", "3s", members=1)
session = cluster.connect()
must(session, *[f"CREATE TABLE {it} (id INT PRIMARY KEY)" for it in ("a", "a_new", "b", "b_new", "b_old")])
must(session, "INSERT a VALUES (1)")
if not CONTROL:
    must(session, "CREATE TRIGGER noted AFTER INSERT ON a FOR EACH ROW SET @last = NEW.id")
state = lambda: (must(session, "SHOW TABLES"), must(session, "SELECT * FROM a"))
before = state()
swaps = [f"{it} TO {it}_old, {it}_new TO {it}" for it in "ab"]
answer = run(session, "RENAME TABLE " + ", ".join(swaps))
need(state() == before, "a table was renamed")
verdict(answer != 1050, f"nothing has changed, and the answer is {run.message}")
