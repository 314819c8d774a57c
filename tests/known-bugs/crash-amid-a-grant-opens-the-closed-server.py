"""The closed server takes writes beside the cluster, after a crash while it applies a statement about accounts.

Its locks and its hidden grants are undone for that statement, and the restart forgets `tx_read_only`. It is open until it applies
the statement again, which `skip_slave_start` puts off. A table lock only holds the statement up. The cut-over's own account
then writes through `PUBLIC`.

Expected: it refuses every write. In the control it has applied the statement before the crash. It is played on request.
"""

from lib import CONTROL, failed, must, succeed, verdict, wait_for
from moving import OldMariaDB

old = OldMariaDB("--skip-slave-start")
old.sql(
    *[f"CREATE TABLE d.{it} (id INT AUTO_INCREMENT PRIMARY KEY)" for it in ("t", "held")],
    "GRANT ALL ON *.* TO boss IDENTIFIED BY 'p'",
    "GRANT INSERT ON d.t TO PUBLIC",
)
cluster = old.adopt()
succeed(old.cut_over())
old.connect = lambda **how: old.login("mover", **how)
old.follow_the_cluster(cluster)
cluster.sql("INSERT t VALUES (1)")
wait_for("the old server", lambda: old.sql("SELECT * FROM t"))
if not CONTROL:
    must(holder := old.connect(), "LOCK TABLES held WRITE")
cluster.sql("GRANT SELECT (id) ON held TO app", "INSERT t VALUES (2)", user="mover")
waits = "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock'"
wait_for("the statement", lambda: old.sql(waits) or old.sql("SELECT * FROM t WHERE id = 2"))
old.process.kill()
old.stop()
old.start()
answers = {it: old.ask("INSERT t VALUES ()", user=it) for it in ("app", "boss", "mover")}
verdict(
    not all(map(failed, answers.values())), f"after its restart, the closed server answers an insert with {answers}"
)
