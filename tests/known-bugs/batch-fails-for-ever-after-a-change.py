"""On MariaDB, after any change of its table a prepared UPDATE gets 1615 for every batch, and the failed batch's ID reads `committed`.

A client prepares an UPDATE, as a driver's cache keeps it. A migration alters the table while the client is idle. The client then takes
an ID and sends a batch, up to five times. At last it takes an ID for another payment, and makes that one.

Expected: the batch succeeds, as on a stock server. If it fails, its ID is spent and reads `aborted`.
What happens: all five get 1615, and the other payment gets the same ID. With `control` another table is altered.
"""

from lib import ACCOUNTS, CONTROL, Cluster, need, verdict
from wire import Wire, error_of

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, "CREATE TABLE payment (id INT PRIMARY KEY)")
client = Wire(cluster.port)
move = client.prepare("UPDATE account SET balance = balance + ? WHERE id = ?")
cluster.sql(f"ALTER TABLE {'payment' if CONTROL else 'account'} ADD COLUMN note INT")
failures = []
for _ in range(5):
    txn = client.value("SELECT synod_txn_id()")
    if not (error := error_of(client.batch(move, [(-50, 1), (50, 2)]))):
        break
    failures.append((txn, error))
    client.query("ROLLBACK")
need(
    not error_of(client.query("SELECT synod_txn_id(); INSERT INTO payment (id) VALUES (1)")), "the other payment failed"
)
client.close()
told = [(txn, error, cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0]) for txn, error in failures]
verdict(
    len(told) == 5 or any(it[2] == "committed" for it in told), f"the failed batches' IDs, errors and outcomes: {told}"
)
