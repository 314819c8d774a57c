"""A view names an index that has been dropped. `synod verify` fails, and after a failover no table is compared at all."""

from lib import ACCOUNTS, CONTROL, Cluster, one_line, verdict, wait, wait_for

cluster = Cluster().create(store__compare_interval="2s")
cluster.sql(ACCOUNTS)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY k (a)); CREATE VIEW v AS SELECT * FROM t FORCE INDEX (k)")
if not CONTROL:
    cluster.sql("ALTER TABLE t DROP KEY k")
_, (successor, wrong) = cluster.roles()
cluster.synod("switchover", "--to", successor)
wait_for("the switchover", lambda: cluster.role(successor) == "primary")
cluster.roles()
verified = one_line(cluster.synod("verify"), 120)
cluster.plant(wrong, "UPDATE account SET balance = 900 WHERE id = 1")
if wait(lambda: cluster.kept(wrong), 30):
    verdict("hold the same" not in verified, f"the wrong balance was found; verify had said: {verified}")
balance = cluster.ask("SELECT balance FROM account WHERE id = 1", wrong)
verdict(
    True,
    f"15 intervals later member {wrong} still gives {balance}, and status says {cluster.status()['health']}; verify: {verified}",
)
