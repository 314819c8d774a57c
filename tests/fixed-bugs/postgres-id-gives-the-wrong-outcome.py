"""On PostgreSQL an ID reads `committed` for work that has no effect, and `aborted` for work that has.

- A payment is prepared with `PREPARE TRANSACTION`, and then rolled back. Its ID reads `committed`.
- `CREATE UNIQUE INDEX CONCURRENTLY` fails on a duplicate. Its ID reads `committed`.
- A `NOTIFY` is delivered. Its ID reads `aborted`, which tells the client to send it again.

Expected: any answer but the false one. The control commits the payment, has no duplicate, and writes a row beside the `NOTIFY`.
"""

import psycopg
from lib import CONTROL, verdict
from postgres import Postgres

with open(options := f"{Postgres().dir}.conf", "w") as file:
    file.write("max_prepared_transactions = 10\n")
cluster = Postgres().create("--lease", "3s", postgres__options_file=options)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "CREATE TABLE t (v INT)")
cluster.sql(f"INSERT INTO t VALUES (1), ({2 if CONTROL else 1})")


def outcome(*statements):
    with cluster.connect() as session:
        [txn] = session.execute("SELECT synod_txn_id()").fetchone()
        try:
            for it in statements:
                session.execute(it)
        except psycopg.Error as error:
            print(error)
    return cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0]


wrong = []
end = "COMMIT" if CONTROL else "ROLLBACK"
said = outcome("BEGIN", "INSERT INTO payment VALUES (1)", "PREPARE TRANSACTION 'p'", f"{end} PREPARED 'p'")
if said == "committed" and not cluster.sql("SELECT * FROM payment"):
    wrong.append("a prepared payment that was rolled back reads committed")
said = outcome("CREATE UNIQUE INDEX CONCURRENTLY i ON t (v)")
if said == "committed" and not cluster.sql("SELECT 1 FROM pg_index WHERE indrelid = 't'::regclass AND indisvalid"):
    wrong.append("an index that failed reads committed")
with cluster.connect() as listener:
    heard = []
    listener.add_notify_handler(heard.append)
    listener.execute("LISTEN orders")
    said = outcome("BEGIN", *["INSERT INTO payment VALUES (2)"] * CONTROL, "NOTIFY orders, 'ship'", "COMMIT")
    listener.execute("SELECT pg_sleep(0.5)")
    if heard and said == "aborted":
        wrong.append("a NOTIFY that was delivered reads aborted")
verdict(wrong, "; ".join(wrong) or "each ID tells the truth")
