"""The cluster opens with a row that the old server has rolled back.

A transaction makes a temporary table, so its `ROLLBACK TO` is logged. A trigger sets a savepoint of the same name as the
application's. The old server forgets that as the trigger ends, but the follower takes it for the target. The row's table has been
compared already.

With `inner`, the trigger rolls back to its own savepoint, and the application has none. The old server then logs the row of the
next statement, though that fails.

Expected: the command refuses, or both have the same rows. The control has no trigger.

More cases: inner
"""

import sys

from lib import CONTROL, must, need, run, verdict
from moving import THREE_TABLES, OldMariaDB, cut_over_around

IS_INNER = "inner" in sys.argv
BODY = "SAVEPOINT s;" + ("INSERT a VALUES (1); ROLLBACK TO s;" if IS_INNER else "RELEASE SAVEPOINT s;")
old = OldMariaDB()
old.sql(*THREE_TABLES, "CREATE TABLE d.b (id INT PRIMARY KEY)")
if not CONTROL:
    old.sql("USE d", f"CREATE DEFINER = app TRIGGER audit AFTER INSERT ON b FOR EACH ROW BEGIN {BODY} END")
cluster = old.adopt()


def work():
    must(app := old.login(), "BEGIN", "CREATE TEMPORARY TABLE scratch (id INT)", "INSERT a VALUES (0)")
    if IS_INNER:
        must(app, "INSERT b VALUES (1)")
        need(run(app, "INSERT a VALUES (2), (2)") == 1062, "the duplicate was taken")
    else:
        must(app, "SAVEPOINT s", "INSERT a VALUES (1)", "INSERT b VALUES (1)", "ROLLBACK TO s")
    must(app, "COMMIT")


status, said = cut_over_around(old, work)
rows = [it.ask("SELECT id FROM a", user="mover") for it in (old, cluster)]
verdict(not status and rows[0] != rows[1], f"the old server has {rows[0]}, and the cluster {rows[1]}: {said}")
