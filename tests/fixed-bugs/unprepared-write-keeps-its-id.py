"""A write whose preparation fails keeps its ID, so it reads `committed` once the session has made its next payment.

On MariaDB, or with the case `rowstore` on that. With the case `immediate`, it is an `EXECUTE IMMEDIATE` of a write to a missing table.

Expected: `aborted`, and a new ID for the next payment (transaction-ids.md, "One ID, one attempt").
Happens: the same ID is given twice, even after `ROLLBACK`. The control sends the write as text.

More cases: rowstore, immediate
"""

import sys

from failedwrite import judge_the_id_of_a_failed_write
from lib import ACCOUNTS, CONTROL, PORT, Cluster, need
from wire import Wire, error_of

cluster = Cluster().create("--lease", "3s", members=1, engine="rowstore" if "rowstore" in sys.argv else "mariadb")
cluster.sql(ACCOUNTS)
client, WRITE = Wire(PORT), "UPDATE account SET balance = SUM(balance) WHERE id = 1"
first = client.value("SELECT synod_txn_id()")
if CONTROL or "immediate" in sys.argv:
    answer = client.query(WRITE if CONTROL else "EXECUTE IMMEDIATE 'INSERT payments_2027 VALUES (1)'")
else:
    answer = client.execute(WRITE)
need(error_of(answer), "the write has succeeded")
client.query("ROLLBACK")
judge_the_id_of_a_failed_write(cluster, client, first, answer)
