"""Events of several kinds go through a cut-over, and back.

Expected: the cluster opens with none enabled, and knows which are over. A run that began there earlier commits nothing. The return
enables just those that the cluster has left alone, and they run. Each keeps its definer and its character set. In the control
the only event is disabled throughout.
"""

from lib import CONTROL, must, succeed, verdict, wait, wait_for
from moving import OldMariaDB

EVENTS = "SELECT name, status, definer, character_set_client, collation_connection FROM mysql.event ORDER BY name"
old = OldMariaDB("--event-scheduler=ON")


def create(name, schedule, first="DO 0", **how):
    body = f"BEGIN {first}; INSERT run (name) VALUES ('{name}'); END"
    must(old.login(**how), f"CREATE EVENT `{name}` ON SCHEDULE {schedule} DO {body}")


must(old.login(), "CREATE TABLE run (id INT AUTO_INCREMENT PRIMARY KEY, name TEXT)")
create("off", "EVERY 1 SECOND DISABLE")
if not CONTROL:
    create("left alöne", "EVERY 1 SECOND", charset="latin1")
    create("stopped", "EVERY 1 DAY")
cluster = old.adopt(cnf="event_scheduler = ON")
wait_for("the scheduler", lambda: cluster.sql("SELECT @@event_scheduler") == (("ON",),))
is_slow_running = lambda: cluster.sql(
    "SELECT 1 FROM information_schema.processlist WHERE state = 'User lock'", user="mover"
)
must(gate := cluster.connect(), "DO GET_LOCK('gate', 0)")
if not CONTROL:
    old.follow()
    create("över", "AT NOW() + INTERVAL 1 SECOND ON COMPLETION PRESERVE", charset="latin1")
    create("slöw", "EVERY 1 SECOND", "DO GET_LOCK('gate', 300)", charset="latin1")
    must(old.login(), "ALTER DEFINER = CURRENT_USER() EVENT stopped COMMENT 'daily'")
    wait_for("a run in the cluster", is_slow_running)
    wait_for("the single run", lambda: old.sql("SELECT 1 FROM d.run WHERE name = 'över'"))
before = old.sql(EVENTS)
succeed(old.cut_over())
old.connect = lambda: old.login("mover")
gate.close()
wait_for("the runs to end", lambda: not is_slow_running())
waiting = lambda *names: tuple((it[0], "SLAVESIDE_DISABLED", *it[2:]) if it[0] in names else it for it in before)
if (found := cluster.sql(EVENTS, user="mover")) != waiting("left alöne", "stopped", "slöw"):
    verdict(True, f"the cluster has {found}")
if cluster.sql("SELECT * FROM run") != old.sql("SELECT * FROM run"):
    verdict(True, "a run was committed on both sides")
old.follow_the_cluster(cluster)
cluster.sql(*["ALTER EVENT stopped DISABLE"] * (not CONTROL), "DELETE FROM run", user="app")
wait_for("the old server to catch up", lambda: not old.sql("SELECT * FROM run"))
succeed(old.return_to(cluster))
runs = lambda: {it for (it,) in old.sql("SELECT name FROM run")}
has_run = CONTROL or wait(lambda: runs() == {"left alöne", "slöw"})
verdict(old.sql(EVENTS) != waiting("stopped") or not has_run, f"{runs()} have run, of {old.sql(EVENTS)}")
