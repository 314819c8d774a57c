"""After the result of an `ALTER TABLE` is voided, later payments are applied to the wrong columns, and still read `committed`.

Steps, on MariaDB: one row is wrong on the primary, so `ALTER TABLE payment ADD fee INT AFTER ref, ADD UNIQUE (ref)` succeeds
there alone. Before the replicas report that, a payment of 500 with a fee of 3 is acknowledged. The operator voids the disputed
result with the runbook's command, which "keeps the outcome of the members that have stopped".

Expected: that payment keeps its amount, or is voided and named, or stops the members again.
Seen: all members hold it with the amount 3. Its ID reads `committed`, and `synod verify` passes.

With `control` the operator trusts the primary instead.
"""

from lib import CONTROL, one_line, verdict, wait_for, with_probe

cluster = with_probe()
cluster.sql(
    "CREATE TABLE payment (id INT PRIMARY KEY, ref INT, amount INT)",
    "INSERT INTO payment VALUES (1, 1, 10), (2, 1, 20)",
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE payment SET ref = 2 WHERE id = 2")
with cluster.lagging(replicas):
    cluster.sql("ALTER TABLE payment ADD fee INT AFTER ref, ADD UNIQUE (ref)")
    _, ((txn,),), *_ = cluster.script(
        "BEGIN", "SELECT synod_txn_id()", "INSERT INTO payment (id, ref, fee, amount) VALUES (3, 3, 3, 500)", "COMMIT"
    )
txn = txn.decode() if isinstance(txn, bytes) else txn
dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
ruling = ["trust", "--member", primary] if CONTROL else ["void", "--with-dependents"]
said = wait_for("the ruling", lambda: cluster.must("dispute", *ruling, dispute["mismatch"]["position"], "--yes"))
if not cluster.settle(60):
    verdict(not cluster.status()["disputes"], "writes do not resume: " + cluster.synod("status"))
amounts = [cluster.ask("SELECT amount FROM payment WHERE id = 3", member) for member in cluster.members]
outcome = cluster.synod("txn", txn)
is_wrong = outcome.startswith("committed") and amounts != [((500,),)] * 3
verdict(
    is_wrong,
    f"the payment of 500 reads {outcome}, and the members hold {amounts}; verify: {one_line(cluster.synod('verify'))}",
)
