"""On MariaDB a prepared batch gets OK, but lacks payments, if it calls a stored function that inserts a row.

It takes no fault, and a stock server does the same. Each batch must leave and count the rows that single executions do.
With `control` the statement is executed once for each row.
"""

import itertools

from lib import CONTROL, Cluster, need, verdict
from wire import Wire, error_of

ROWS = [(10, 1), (20, 2), (30, 3)]
STATEMENTS = [
    "INSERT payment (cents, id) VALUES ({}(?), ? + 3)",
    "REPLACE payment (cents, id) VALUES ({}(?), ?)",
    "INSERT payment (cents, id) VALUES (?, ?) ON DUPLICATE KEY UPDATE cents = {}(VALUES(cents))",
    "UPDATE payment SET cents = {}(?) WHERE id = ?",
    "DELETE FROM payment WHERE cents < {}(?) AND id = ?",
]
FUNCTIONS = {
    "inserts": "INSERT ledger VALUES (n, n)",
    "updates": "UPDATE ledger SET cents = cents + n",
    "deletes": "DELETE FROM ledger WHERE id = n DIV 10",
    "nests": "DO inserts(n), updates(n)",
    "shrugs": "DECLARE CONTINUE HANDLER FOR 1062 DO updates(n); INSERT ledger VALUES (1, n)",
}

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, cents INT); CREATE TABLE ledger LIKE payment")
for name, body in FUNCTIONS.items():
    cluster.sql(f"CREATE FUNCTION {name}(n INT) RETURNS INT BEGIN {body}; RETURN n; END")
client = Wire(cluster.port)


def play(opening, statement, is_batch):
    for table in ("payment", "ledger"):
        client.query(f"DELETE FROM {table}; INSERT {table} VALUES (1, 0), (2, 0), (3, 0)")
    client.query(opening)
    answers = [client.batch(statement, ROWS)] if is_batch else [client.execute(statement, *row) for row in ROWS]
    errors = [it for it in map(error_of, [*answers, client.query("COMMIT")]) if it]
    need(is_batch or not errors, f"{statement}: {errors}")
    tables = [cluster.sql(f"SELECT * FROM {table} ORDER BY id") for table in ("payment", "ledger")]
    return errors or (tables, sum(it[0][1] for it in answers))


wrong = []
for opening, form, function in itertools.product(("BEGIN", "DO 0"), STATEMENTS, FUNCTIONS):
    statement = form.format(function)
    if (found := play(opening, statement, not CONTROL)) != play(opening, statement, False):
        wrong.append(f"{opening}, {statement}: {found}")
verdict(wrong, f"{len(wrong)} batches left other rows than single executions: {wrong}")
