"""The void of a result must take all later payments on its table, though the members keep that change and the payments fit.

Steps, on MariaDB: one row is wrong on the primary, so a migration's `ADD UNIQUE (ref)` succeeds there alone. Its next statement
adds a column, and five payments are acknowledged. The operator voids the first result, which has no dependents. The members add
the column, and stop again, since their table lacks the key. Nobody can be trusted now. The operator voids that result too, and
gives `--with-dependents` only if the command demands it. The cases:

    like  the next statement is `CREATE TABLE refund LIKE payment`, and the payments go there
    many  there are 2,100 payments, which is more than a void can take
    flag  the operator always gives `--with-dependents`, as the manual does

Expected: writes resume, and all payments stay. With `control` the column is added before the key.

More cases: like, many, flag
"""

import re
import sys

from lib import CONTROL, need, verdict, wait, wait_for, with_probe

steps, table = ["ALTER TABLE payment ADD UNIQUE (ref)", "ALTER TABLE payment ADD note INT"], "payment"
if "like" in sys.argv:
    steps[1], table = "CREATE TABLE refund LIKE payment", "refund"
count = 2100 if "many" in sys.argv else 5
cluster = with_probe()
cluster.sql(
    "CREATE TABLE payment (id INT PRIMARY KEY, ref INT, amount INT)", "INSERT payment VALUES (1, 1, 9), (2, 1, 9)"
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE payment SET ref = 2 WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql(*(reversed(steps) if CONTROL else steps))
    cluster.sql(*[f"INSERT {table} (id, ref, amount) VALUES ({it}, {it}, 500)" for it in range(3, 3 + count)])
voided, lost = set(), []


def next_dispute():
    return {it["mismatch"]["position"] for it in cluster.status()["disputes"] if len(it["stopped"]) > 1} - voided


def void(position):
    global said
    said = cluster.synod("dispute", "void", position, "--yes", *["--with-dependents"] * ("flag" in sys.argv))
    if "repeat with --with-dep" in said:
        said = cluster.synod("dispute", "void", position, "--yes", "--with-dependents")
    return f"position {position} is void" in said


wait_for("the dispute", next_dispute)
while positions := wait(next_dispute, 15):
    if not wait(lambda: void(min(positions)), 25):
        verdict(True, f"no writes, and the command refuses: {said.splitlines()[-1]}")
    voided.add(min(positions))
    lost += re.findall("Lost too: [^:]*", said)
need(cluster.settle(90), "writes do not resume")
rows = wait_for("a read", lambda: cluster.sql(f"SELECT COUNT(*) FROM {table} WHERE amount = 500"))[0][0]
columns = [it[0] for it in cluster.sql(f"SHOW COLUMNS FROM {table}")]
verdict(rows < count, f"{rows} of {count} payments are left in {table}, which has {columns}; the command said {lost}")
