"""`synod follow` keeps a row that the old server has rolled back.

The transaction makes a temporary table, so its `ROLLBACK TO` is logged, and a trigger sets a savepoint of the same name.
In the control the trigger's savepoint has another name. It is played on request.
"""

from lib import CONTROL, must, verdict, wait_for
from moving import OldMariaDB

name = "other" if CONTROL else "s"
old = OldMariaDB()
old.sql(
    "USE d",
    *[f"CREATE TABLE {it} (id INT PRIMARY KEY)" for it in "ab"],
    f"CREATE DEFINER = app TRIGGER audit AFTER INSERT ON b FOR EACH ROW BEGIN SAVEPOINT {name}; RELEASE SAVEPOINT {name}; END",
)
cluster = old.adopt()
follower = old.follow()
must(app := old.login(), "BEGIN", "CREATE TEMPORARY TABLE scratch (id INT)", "INSERT a VALUES (0)")
must(app, "SAVEPOINT s", "INSERT a VALUES (1)", "INSERT b VALUES (1)", "ROLLBACK TO s", "COMMIT")
rows = lambda server: server.ask("SELECT id FROM a", user="mover")
wait_for("the follower", lambda: follower.poll() is not None or cluster.sql("SELECT id FROM a", user="mover"))
verdict((1,) in rows(cluster), f"the old server has {rows(old)}, and the cluster {rows(cluster)}")
