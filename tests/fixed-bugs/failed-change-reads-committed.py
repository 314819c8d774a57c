"""On MariaDB the ID of a schema change that has failed, and changed nothing, reads `committed`.

A migration that has lost its answer asks for the outcome, is told to do "Nothing", and goes on without its unique key.

Expected: `aborted` or `void`. In the control there is no duplicate, so the key is added.
"""

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    "CREATE TABLE payment (id INT PRIMARY KEY, token INT)", f"INSERT payment VALUES (1, 1), (2, {2 if CONTROL else 1})"
)
session = cluster.connect()
[(txn,)] = must(session, "SELECT synod_txn_id()")
answer = run(session, "ALTER TABLE payment ADD UNIQUE once (token)")
[(outcome,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
has_key = bool(cluster.sql("SHOW INDEX FROM payment WHERE Key_name = 'once'"))
verdict((outcome == "committed") != has_key, f"it got {answer}, its ID reads {outcome}, and the key exists: {has_key}")
