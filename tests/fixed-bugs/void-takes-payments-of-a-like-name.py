"""The void of an `ALTER TABLE Payment` takes the later payments in `payment`, which is another table.

Steps, on MariaDB: one row is wrong on the primary, so a statement that adds a column and a unique key succeeds there alone. Five
payments are acknowledged before the replicas report that. The operator voids the result with its dependents.

Expected: the command changes nothing until it is told that the server heeds case, and the five payments stay.
With `control` they are in `refund`.
"""

import re

from lib import CONTROL, need, verdict, wait_for, with_probe

table = "refund" if CONTROL else "payment"
cluster = with_probe()
cluster.sql(
    *[f"CREATE TABLE {it} (id INT PRIMARY KEY, ref INT, amount INT)" for it in (table, "Payment")],
    "INSERT INTO Payment SELECT seq, IF(seq <= 2, 1, NULL), 10 FROM seq_1_to_7",
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE Payment SET ref = 2 WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql("ALTER TABLE Payment ADD UNIQUE (ref), ADD fee INT")
    cluster.sql(*[f"INSERT INTO {table} VALUES ({it + 10}, {it}, 500)" for it in range(3, 8)])
dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
void = ("dispute", "void", dispute["mismatch"]["position"], "--with-dependents", "--yes")
if not CONTROL and "Repeat with --lower-case-table-names" in cluster.synod(*void):
    need("is void already" not in cluster.must("dispute", "show", void[2]), "the refusal has had an effect")
    void += ("--lower-case-table-names", 0)
said = wait_for("the ruling", lambda: cluster.must(*void))
need(cluster.settle(90), "writes do not resume")
has_table = (table,) in wait_for("a read", lambda: cluster.sql("SHOW TABLES"))
count = len(cluster.sql(f"SELECT id FROM {table} WHERE amount = 500")) if has_table else 0
verdict(count < 5, f"{count} of 5 payments are left; it said {re.findall('Lost too: [^:]*', said)}")
