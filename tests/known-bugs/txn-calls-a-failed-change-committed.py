"""On MariaDB, `synod txn` says `committed` of a failed schema change while no store answers, and so does every lookup after 10,000 later failures.

Expected: `void` or `pending`. This plays the first. With `control` the stores stay up.
"""

from lib import *

cluster = with_probe()
with cluster.connect() as session:
    must(session, ACCOUNTS)
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    need(run(session, "ALTER TABLE account ADD UNIQUE (balance)") == 1062, "the change has not failed")
cluster.sql("INSERT INTO probe VALUES ()")
for member in () if CONTROL else cluster.members:
    cluster.kill(f"m{member}/store")
said = cluster.synod("txn", txn)
verdict(said.startswith("committed"), said)
