"""One transaction stays open (case `prepared`: stays prepared) while 100 payments are acknowledged and a checkpoint passes. One replica's disk
then zeroes 16 bytes of `pg_xact` while its store is down. That member must be rebuilt, or at least no payment may vanish.

In the case `rebuilt` no transaction is open, but the replica has been rebuilt since the last checkpoint.
The control ends the open transaction before the payments, and the same damage is then found at the start.

More cases: prepared, rebuilt
"""

import sys
import time

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create(conf="max_prepared_transactions = 5", store__idle_transaction_timeout="10m")
cluster.sql("CREATE TABLE payment (id int PRIMARY KEY)", "CREATE TABLE job (id int)")
primary, (victim, _) = cluster.roles()
job = cluster.connect()
job.execute("BEGIN; INSERT INTO job VALUES (1)")
if CONTROL or "rebuilt" in sys.argv:
    job.execute("COMMIT")
elif "prepared" in sys.argv:
    job.execute("PREPARE TRANSACTION 'job'")
with cluster.connect() as payer:
    xids = [
        payer.execute(f"INSERT INTO payment VALUES ({it}) RETURNING txid_current()").fetchone()[0] for it in range(100)
    ]
cluster.checkpoint_all()
if "rebuilt" in sys.argv and not CONTROL:
    cluster.lose_rows(victim)
    cluster.start(victim, parts=["store"])
    cluster.roles()
time.sleep(4)  # The census has taken in that checkpoint.

cluster.kill(f"m{victim}/store", 15)
with open(cluster.data(victim) + "/pg_xact/0000", "r+b") as file:
    file.seek(xids[10] // 4)
    file.write(bytes(16))
cluster.start(victim, parts=["store"])
cluster.roles()
COUNT = "SELECT count(*) FROM payment"
as_replica = cluster.strong(COUNT, victim)
cluster.make_primary(victim)
cluster.roles()
cluster.ask("VACUUM payment")  # Autovacuum would do the same.
seen = {it: cluster.strong(COUNT, it) for it in cluster.members}
verify = cluster.command("verify")[0]
verdict(
    any(isinstance(it, list) and it != [(100,)] for it in [as_replica, *seen.values()]),
    f"of 100 payments, member {victim} showed {as_replica} as a replica; after a switchover to it and a vacuum: {seen}; "
    f"verify exits with {verify}; rebuilt: {cluster.gave_up()}",
)
