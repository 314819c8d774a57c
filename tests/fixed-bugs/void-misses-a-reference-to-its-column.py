"""`dispute void --with-dependents` misses a foreign key to a column that the void change has added in parentheses.

Steps, on MariaDB: `ALTER TABLE payment ADD UNIQUE (ref), ADD (code INT UNIQUE)` succeeds on the primary alone. A new table refers
to `code`. The operator voids the result.

Expected: the new table is named too, and writes resume. With `control` there are no parentheses.
"""

from lib import CONTROL, verdict, wait_for, with_probe

cluster = with_probe()
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, ref INT)", "INSERT payment VALUES (1, 1), (2, 1)")
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE payment SET ref = 2 WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql("ALTER TABLE payment ADD UNIQUE (ref), ADD " + ("code INT UNIQUE" if CONTROL else "(code INT UNIQUE)"))
    cluster.sql("CREATE TABLE refund (id INT KEY, code INT REFERENCES payment (code))")
dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
wait_for(
    "the ruling", lambda: cluster.must("dispute", "void", dispute["mismatch"]["position"], "--with-dependents", "--yes")
)
verdict(not cluster.settle(30), f"the disputes: {cluster.status()['disputes']}")
