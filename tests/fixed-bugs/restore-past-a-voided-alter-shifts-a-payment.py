"""A restore past the voided result of an `ALTER TABLE` puts a later payment's values in the wrong columns.

Steps: those of runbooks/void-of-an-alter-shifts-later-payments.py, after a backup and beside an archiver. Then restore.
Expected: the payment of 500 is restored with that amount, or is left out as void, or the restore is refused.
Happens: `verify` and `restore` succeed, and the amount is 3.
With `control` the `ALTER` fits all members, and nothing is voided.
"""

from lib import *

place = f"{WORK}/place"
cluster = with_probe()
cluster.follow(place)
cluster.sql(
    "CREATE TABLE payment (id INT PRIMARY KEY, ref INT, amount INT)",
    f"INSERT INTO payment VALUES (1, 1, 10), (2, {1 + CONTROL}, 20)",
)
cluster.rest()
cluster.backup(place)
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE payment SET ref = 2 WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql("ALTER TABLE payment ADD fee INT AFTER ref, ADD UNIQUE (ref)")
    cluster.sql("INSERT INTO payment (id, ref, fee, amount) VALUES (3, 3, 3, 500)")
if not CONTROL:
    dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
    print(
        wait_for(
            "the ruling",
            lambda: cluster.must("dispute", "void", "--with-dependents", dispute["mismatch"]["position"], "--yes"),
        )
    )
cluster.settle(60)
cluster.wait_for_the_archive()
verified, claim = synod("backup", "verify", "--from", place)
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(place)
print(claim, said, sep="\n")
amount = () if status else restored.up().sql("SELECT amount FROM payment WHERE id = 3")
verdict(
    amount not in ((), ((500,),)),
    f"verify exits with {verified}, and restore with {status}; the payment of 500 is restored as {amount}",
)
