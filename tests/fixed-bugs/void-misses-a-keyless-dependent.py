"""`dispute void --with-dependents` misses the update of a row without a key, if the table has got a column in between.

Steps, on MariaDB: a disputed payment appends a line to a table without a key. A column is added, and that line is updated.

Expected: the update is voided too, and writes resume. With `control` no column is added.
"""

from lib import ACCOUNTS, CONTROL, verdict, wait_for, with_probe

cluster = with_probe()
cluster.sql(ACCOUNTS, "CREATE TABLE audit (account INT, amount INT)")
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE account SET balance = 7 WHERE id = 1")
with cluster.lagging(replicas):
    wrong = cluster.commit("BEGIN; UPDATE account SET balance = 5 WHERE id = 1; INSERT audit VALUES (1, 5); COMMIT")
    cluster.sql(*["ALTER TABLE audit ADD note INT"] * (not CONTROL), "UPDATE audit SET amount = 6")
wait_for("the dispute", lambda: all(cluster.stopped_at(member, wrong) for member in replicas))
wait_for("the ruling", lambda: cluster.must("dispute", "void", wrong, "--with-dependents", "--yes"))
verdict(not cluster.settle(45), f"the disputes: {cluster.status()['disputes']}")
