"""A MariaDB replica's 1290 does not name the primary if the payment begins with SELECT ... FOR UPDATE.

Expected: "a replica's 1290 names the primary" (guarantee 26). What happens: the server's own text about --read-only.
With `control` the statement is an UPDATE.
"""

from lib import ACCOUNTS, CONTROL, Cluster, run, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
primary, replicas = cluster.roles()
locks = ["SELECT balance FROM account WHERE id = 1 FOR UPDATE"]
nameless = {}
for sql in ["UPDATE account SET balance = 0"] if CONTROL else locks:
    if run(cluster.connect(replicas[0]), sql) == 1290 and f"member {primary}" not in run.message:
        nameless[sql] = run.message
verdict(nameless, nameless or "each 1290 names the primary")
