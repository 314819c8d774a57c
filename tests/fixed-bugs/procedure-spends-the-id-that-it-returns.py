"""On MariaDB, a procedure returns the ID of the client's next transaction, and has spent it. The payment reads `aborted`.

After `SELECT synod_txn_id()` the procedure tidies up, by a `DELETE` that finds no row.

Expected: `committed` or `unclear`. Happens: `aborted`, which allows a retry. The control has no `DELETE`.
"""

from lib import ACCOUNTS, CONTROL, PORT, Cluster, need, verdict
from wire import Wire, error_of

cluster = Cluster().create("--lease", "3s", members=1)
tidy = "" if CONTROL else "DELETE FROM account WHERE balance = 0;"
cluster.sql(ACCOUNTS, f"CREATE PROCEDURE next_id() BEGIN SELECT synod_txn_id(); {tidy} END")
client = Wire(PORT)
txn = client.value("CALL next_id()")
need(
    not error_of(client.query("BEGIN; UPDATE account SET balance = 50 WHERE id = 1; COMMIT")), "the payment has failed"
)
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status == "aborted", f"the payment got OK, and its ID reads {status}")
