"""One MariaDB replica is restarted with another `div_precision_increment`, as the first step of changing it everywhere. A table has an index on
a virtual column that divides. A row is then deleted. No member may show it. The control restarts the member with the same value.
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
cluster.restart(victim)
cluster.sql("DELETE FROM t WHERE id = 1")
seen = {it: cluster.ask("SELECT id FROM t WHERE v >= 0", it) for it in cluster.members}
verdict(
    any(not failed(it) and (1,) in it for it in seen.values()),
    f"after row 1 was deleted: {seen}; {cluster.synod('verify')}",
)
