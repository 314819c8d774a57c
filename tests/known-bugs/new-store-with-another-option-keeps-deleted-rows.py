"""A MariaDB replica is set up anew with another `div_precision_increment`. A table has an index on a virtual column that divides.

Expected: the member is refused, or agrees with the others. Happens: its index finds other rows.
The control has the same value. It is played on request.
"""

from lib import CONTROL, WORK, read, verdict, wait_for, with_probe, write

cluster = with_probe(cnf="div_precision_increment = 4")
member = cluster.replicas()[0]
cluster.lose_rows(member)
write(f"{WORK}/other.cnf", f"[mariadbd]\ndiv_precision_increment = {4 if CONTROL else 0}\n")
write(cluster.config(member), read(cluster.config(member)).replace(f"{cluster.dir}.cnf", f"{WORK}/other.cnf"))
cluster.start(member, parts=["store"])
is_refused = lambda: "div_precision_increment" in cluster.output(member) and not cluster.pid(f"m{member}/store")
wait_for("the member", lambda: cluster.role(member) or is_refused(), 120)
if is_refused():
    verdict(False, "the member is refused")
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, a INT)",
    "INSERT INTO t VALUES (1, 1), (2, 2), (3, 4)",
    "ALTER TABLE t ADD v DECIMAL(20, 8) AS (a / 3) VIRTUAL, ADD KEY (v)",
    "DELETE FROM t WHERE id = 1",
)
cluster.settle()
seen = [cluster.sql("SELECT id FROM t WHERE v > 0 ORDER BY id", member=it) for it in cluster.members]
verdict(len(set(seen)) > 1, f"the members find {seen}; status says {cluster.status()['health']}")
