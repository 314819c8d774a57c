"""On the row store, a write whose preparation meets the session's deadline keeps its ID, which then reads `committed`.

Expected: `aborted`, and a new ID for the next payment (transaction-ids.md, "One ID, one attempt").
Happens: after 3024 and a `ROLLBACK` the same ID is given again. In the control the preparation fails for an unknown column.
"""

from failedwrite import judge_the_id_of_a_failed_write
from lib import ACCOUNTS, CONTROL, PORT, Cluster, need
from wire import Wire, error_of

cluster = Cluster().create("--lease", "3s", members=1, engine="rowstore")
cluster.sql(ACCOUNTS)
client = Wire(PORT)
first = client.value("SELECT synod_txn_id()")
client.query("SET max_execution_time = 1")
for n in range(300):  # until the deadline strikes a preparation
    many = ", ".join(map(str, range(1000, 3000 + 700 * n)))
    answer = client.prepare(
        "UPDATE account SET nothing = 1" if CONTROL else f"UPDATE account SET balance = 7 WHERE id IN (1, {many})"
    )
    if isinstance(answer, list):
        break
    client.send(b"\x19" + answer.to_bytes(4, "little"))
need(isinstance(answer, list), "no preparation has failed")
client.query("ROLLBACK")
need(not error_of(client.query("SET max_execution_time = 0")), "the deadline stays")
judge_the_id_of_a_failed_write(cluster, client, first, answer)
