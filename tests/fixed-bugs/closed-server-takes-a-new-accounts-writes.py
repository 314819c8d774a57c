"""The server that `synod cut-over` has closed takes writes from any account that is made in the cluster afterwards.

It follows the cluster as a way back, and so gets the new account, unlocked. After a restart it has forgotten `read_only` too.
A client that tries the old address first, as the manual has it, is served there. A privileged account needs no restart.

Expected: the closed server refuses the write. The control makes the account before the cut-over.
"""

from lib import CONTROL, failed, succeed, verdict, wait_for
from moving import OldMariaDB

GRANT = "GRANT SELECT, INSERT ON d.* TO app2 IDENTIFIED BY 'p'"
old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)", *[GRANT] * CONTROL)
cluster = old.adopt()
succeed(old.cut_over())
old.connect = lambda: old.login("mover")
old.follow_the_cluster(cluster)
cluster.sql(GRANT, "INSERT t VALUES (1)", user="mover")
wait_for("the old server to catch up", lambda: old.sql("SELECT * FROM t"))
old.stop()
old.start()
answer = old.ask("INSERT t VALUES (2)", user="app2")
verdict(
    not failed(answer),
    f"the closed server answered the insert with {answer}, and the cluster has {cluster.sql('SELECT * FROM t')}",
)
