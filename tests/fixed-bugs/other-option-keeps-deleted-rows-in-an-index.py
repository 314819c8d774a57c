"""One MariaDB replica is restarted with another `div_precision_increment`, as the first step of changing it everywhere. A table has an index on
a virtual column that divides. A row is then deleted. No member may show it. The control restarts the member with the same value.
If the member refuses that option, it must serve again with the former one, and with its own rows.
"""

from lib import *

cluster = with_probe()
_, (victim, _) = cluster.roles()
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, a INT, v DECIMAL(20, 8) AS (a / 3) VIRTUAL, KEY (v))",
    "INSERT INTO t (id, a) VALUES (1, 1), (2, 2), (3, 4)",
)
cluster.catch_up(victim)
write(f"{WORK}/odd.cnf", f"[mariadbd]\ndiv_precision_increment = {4 if CONTROL else 0}\n")
text = read(cluster.config(victim))
text += "" if "[mariadb]\n" in text else "\n[mariadb]\n"
write(cluster.config(victim), text.replace("[mariadb]\n", f'[mariadb]\noptions_file = "{WORK}/odd.cnf"\n'))
cluster.kill(f"m{victim}/store", signal.SIGTERM)
cluster.start(victim, parts=["store"])
is_refused = lambda: "div_precision_increment = 4" in cluster.output(victim) and not cluster.pid(f"m{victim}/store")
wait_for("the member", lambda: is_refused() or cluster.role(victim))
if is_refused():
    write(f"{WORK}/odd.cnf", "[mariadbd]\ndiv_precision_increment = 4\n")
    cluster.start(victim, parts=["store"])
cluster.roles()
cluster.sql("DELETE FROM t WHERE id = 1")
seen = {it: cluster.ask("SELECT id FROM t WHERE v >= 0", it) for it in cluster.members}
verdict(
    any(failed(it) or (1,) in it for it in seen.values()) or cluster.alarms(),
    f"after row 1 was deleted: {seen}; {cluster.synod('verify')}",
)
