"""After a `CREATE TABLE` is voided on the row store, later payments into that table vanish, and still read `committed`.

Steps: the replicas' stores are down. Make the table `pocket`, and move 30 from an account into it in one transaction. Void the
`CREATE` with `--without-dispute --with-dependents`, as the runbook says for stores that crash at a record. Start those stores.
Expected: the payment is voided and named too, or the stores stop at it, since it does not fit their rows.
Happens: they apply half of it. The account is debited, the credit is nowhere, status is healthy, and a restore gives the same.
With `control` the payment itself is voided.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s", engine="rowstore")
cluster.follow(place)
cluster.sql(*ACCOUNTS.split("; "))
cluster.backup(place)
primary, replicas = cluster.roles()
for member in replicas:
    cluster.kill(f"m{member}/store")
created = cluster.commit("CREATE TABLE pocket (id INT PRIMARY KEY, balance INT)")
with cluster.connect() as session:
    ((txn,),) = must(session, "BEGIN", "SELECT synod_txn_id()")
    must(
        session, "UPDATE account SET balance = balance - 30 WHERE id = 1", "INSERT INTO pocket VALUES (1, 30)", "COMMIT"
    )
    ((paid,),) = must(session, "SELECT synod_last_commit()")
print(cluster.synod("dispute", "void", paid if CONTROL else created, "--without-dispute", "--with-dependents", "--yes"))
cluster.start(*replicas, parts=["store"])
if not wait(lambda: all(map(cluster.role, cluster.members)) and cluster.sql("SELECT 1"), 40):
    verdict(not cluster.status()["disputes"], "the members do not serve: " + cluster.synod("status"))


def total(of):
    of.sql("CREATE TABLE IF NOT EXISTS pocket (id INT PRIMARY KEY, balance INT)")
    return sum(it for table in ("account", "pocket") for (it,) in of.sql(f"SELECT balance FROM {table}"))


here = wait_for("the balances", lambda: total(cluster))
cluster.wait_for_the_archive()
restored = Cluster("restored", PORT + 50)
there = None if restored.restore(place)[0] else total(restored.up())
verdict(
    here != 300,
    f"the balances add up to {here} of 300, and to {there} in a restore; the payment reads {cluster.synod('txn', txn)}; "
    f"status is {cluster.status()['health']}; verify: {cluster.synod('verify')}",
)
