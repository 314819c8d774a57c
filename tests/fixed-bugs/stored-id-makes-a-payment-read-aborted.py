"""On MariaDB a committed payment's ID reads `aborted`, if the ID was doubtful and a trigger or a function stores `synod_txn_id()`.

The client asks once. The ID becomes doubtful by a function that draws an invoice number, or by a prepared batch. The payment's own
call of `synod_txn_id()` then passes for the client's next question, and replaces the ID. With `control` nothing stores the ID.
"""

from lib import CONTROL, Cluster, need, verdict
from wire import Wire, error_of

STORED = "'none'" if CONTROL else "synod_txn_id()"
PAY = "UPDATE account SET n = n + 1"
NUMBER = ("query", "SELECT invoice_number()")
SESSIONS = {
    "a trigger": [NUMBER, ("query", f"BEGIN; {PAY}; UPDATE stamped SET n = n + 1; COMMIT")],
    "a function in the write": [NUMBER, ("query", f"{PAY}, txn = own_id()")],
    "a variable": [NUMBER, ("query", f"BEGIN; SET @txn = {STORED}; {PAY}, txn = @txn; COMMIT")],
    "a trigger in a batch": [("batch", "UPDATE stamped SET n = n + 1 WHERE id = ?", [(1,), (2,)])],
}

cluster = Cluster().create("--lease", "3s", members=1)
for table in ("account", "stamped"):
    cluster.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, n INT, txn TEXT)")
    cluster.sql(f"INSERT {table} VALUES (1, 0, ''), (2, 0, '')")
cluster.sql(
    "CREATE SEQUENCE invoices NOCACHE",
    "CREATE FUNCTION invoice_number() RETURNS INT RETURN NEXTVAL(invoices)",
    f"CREATE FUNCTION own_id() RETURNS TEXT RETURN {STORED}",
    f"CREATE TRIGGER stamps BEFORE UPDATE ON stamped FOR EACH ROW SET NEW.txn = {STORED}",
)
total = lambda: cluster.sql("SELECT SUM(a.n + s.n) FROM account a JOIN stamped s USING (id)")
found = {}
for name, steps in SESSIONS.items():
    before, client = total(), Wire(cluster.port)
    txn = client.value("SELECT synod_txn_id()")
    for how, *what in steps:
        need(not error_of(answer := getattr(client, how)(*what)), answer)
    client.close()
    need(total() != before, "nothing was paid")
    [(found[name],)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict("aborted" in found.values(), f"the IDs of committed payments read {found}")
