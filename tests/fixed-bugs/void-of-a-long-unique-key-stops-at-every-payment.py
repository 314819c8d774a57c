"""After the void of an `ADD UNIQUE` on a long column, the members stop at every later row of that table.

Steps, on MariaDB: one row is wrong on the primary, so `ALTER TABLE payment ADD UNIQUE (ref)` succeeds there alone. `ref` is a
VARCHAR(1000), so the server keeps that key in a hidden column. Three payments are acknowledged before the replicas report the
dispute. The operator runs the runbook's `dispute void --with-dependents`, which names no dependent.

Expected: writes resume, and each payment is either there or was named.

With `control` the column is a VARCHAR(100).
"""

import re

from lib import CONTROL, verdict, wait_for, with_probe

cluster = with_probe()
cluster.sql(
    f"CREATE TABLE payment (id INT PRIMARY KEY, ref VARCHAR({100 if CONTROL else 1000}), amount INT) CHARSET utf8mb4",
    "INSERT INTO payment VALUES (1, 'a', 10), (2, 'a', 20)",
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE payment SET ref = 'b' WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql("ALTER TABLE payment ADD UNIQUE (ref)")
    paid = [cluster.commit(f"INSERT INTO payment VALUES ({it}, 'r{it}', 500)") for it in (3, 4, 5)]
dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
void = ("dispute", "void", dispute["mismatch"]["position"], "--with-dependents", "--yes")
said = wait_for("the ruling", lambda: cluster.must(*void))
kept = set(paid) - {int(it) for it in re.findall(r"at position (\d+) is void", said)}
if not cluster.settle(45):
    verdict(True, f"the command kept {len(kept)} payments, and writes do not resume: {cluster.status()['disputes']}")
[(count,)] = wait_for("a read", lambda: cluster.sql("SELECT COUNT(*) FROM payment WHERE amount = 500"))
verdict(count != len(kept), f"writes resume, with {count} of {len(kept)} payments")
