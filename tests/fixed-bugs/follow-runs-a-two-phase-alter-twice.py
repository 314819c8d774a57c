"""`synod follow` runs an `ALTER TABLE` twice if its session has set `binlog_alter_two_phase`, which any account may.

Expected: each transaction is applied exactly once (D116), or following stops. Here the statement swaps two columns' names, so the
cluster serves the fee as the amount. `cut-over` does name the difference. With `control` the session sets nothing.
"""

from lib import CONTROL, must, verdict, wait_for
from moving import OldMariaDB

old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY, amount INT, fee INT)", "INSERT d.t VALUES (1, 3, 500)")
cluster = old.adopt()
must(
    old.login(),
    f"SET binlog_alter_two_phase = {int(not CONTROL)}",
    "ALTER TABLE t CHANGE amount fee INT, CHANGE fee amount INT, FORCE",
    "INSERT t (id, amount, fee) VALUES (2, 700, 4)",
)
follower = old.follow()
wait_for("the follower", lambda: follower.poll() is not None or cluster.sql("SELECT 1 FROM t WHERE id = 2"))
there, here = (it.ask("SELECT amount FROM t") for it in (old, cluster))
verdict(follower.poll() is None and here != there, f"the old server has the amounts {there}, and the cluster {here}")
