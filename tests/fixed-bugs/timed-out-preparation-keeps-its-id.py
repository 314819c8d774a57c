"""On the row store, a write whose preparation meets the session's deadline keeps its ID, which then reads `committed`.

Expected: `aborted`, and a new ID for the next payment (transaction-ids.md, "One ID, one attempt").
Happens: after 3024 and a `ROLLBACK` the same ID is given again. In the control the preparation fails for an unknown column.
"""

from lib import ACCOUNTS, CONTROL, PORT, Cluster, need, verdict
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
second = client.value("SELECT synod_txn_id()")
need(not error_of(client.query("UPDATE account SET balance = 5 WHERE id = 2")), "the next payment has failed")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{first}')")
verdict(
    status == "committed",
    f"the write with the ID {first} got {error_of(answer)} and reads {status}; the next payment had {second}",
)
