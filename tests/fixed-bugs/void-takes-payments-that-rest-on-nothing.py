"""The runbook's `dispute void --with-dependents` of an `ALTER TABLE` voids payments that would apply without it.

Steps, on MariaDB: one row is wrong on the primary, so an `ALTER TABLE payment ADD UNIQUE (ref), ...` succeeds there alone. Five
payments are acknowledged before the replicas report that. The operator voids the result. The cases:

    (none)      it also sets the table's default character set. The manual: "A change of keys or options has none."
    compressed  it also sets PAGE_COMPRESSED
    child       it also adds a column. The payments are in a new table, which has a foreign key to the unchanged `id`
    case        it also adds a column. The payments are in `Payment`, which is another table

Expected: the five payments stay. With `control` the statement also sets a comment.

More cases: compressed, child, case
"""

import re
import sys

from lib import need, verdict, wait_for, with_probe

CASES = {
    "charset": ("DEFAULT CHARSET = utf8mb4", "payment"),
    "control": ("COMMENT = 'new'", "payment"),
    "compressed": ("PAGE_COMPRESSED = 1", "payment"),
    "child": ("ADD fee INT; CREATE TABLE refund (id INT KEY, ref INT REFERENCES payment (id), amount INT)", "refund"),
    "case": ("ADD fee INT", "Payment"),
}
change, table = CASES[[*sys.argv[3:], "charset"][0]]
cluster = with_probe()
cluster.sql(
    *[f"CREATE TABLE {it} (id INT PRIMARY KEY, ref INT, amount INT)" for it in ("payment", "Payment")],
    "INSERT INTO payment SELECT seq, IF(seq <= 2, 1, NULL), 10 FROM seq_1_to_7",
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE payment SET ref = 2 WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql(f"ALTER TABLE payment ADD UNIQUE (ref), {change}")
    cluster.sql(*[f"INSERT INTO {table} VALUES ({it + 10}, {it}, 500)" for it in range(3, 8)])
dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
void = ("dispute", "void", dispute["mismatch"]["position"], "--with-dependents", "--yes")
said = wait_for("the ruling", lambda: cluster.must(*void))
need(cluster.settle(90), "writes do not resume")
has_table = (table,) in wait_for("a read", lambda: cluster.sql("SHOW TABLES"))
count = len(cluster.sql(f"SELECT id FROM {table} WHERE amount = 500")) if has_table else 0
verdict(count < 5, f"{count} of 5 payments are left; it said {re.findall('Lost too: [^:]*', said)}")
