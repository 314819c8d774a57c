"""`synod txn` says `committed` for a failed schema change while the stores are down, and `void` before and after.

With `control` the stores stay up.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, need, run, verdict

cluster = Cluster().create("--lease", "3s")
with cluster.connect() as client:
    [(txn,)] = must(client, ACCOUNTS, "SELECT synod_txn_id()")
    need(run(client, "ALTER TABLE account ADD UNIQUE (balance)") == 1062, "the change has not failed")
    must(client, "INSERT account VALUES (4, 0)")
before = cluster.synod("txn", txn)
for member in () if CONTROL else cluster.members:
    cluster.kill(f"m{member}/store")
after = cluster.synod("txn", txn)
verdict((before, after) != ("void", "void"), f"the command says {before}, and then {after}")
