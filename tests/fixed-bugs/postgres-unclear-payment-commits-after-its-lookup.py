"""On PostgreSQL, a lookup says `unclear` and leaves the payment's transaction open, so that it commits afterwards.

A client takes an ID, and calls a function that only checks and is volatile, as any is by default. Its payment then stores
`synod_txn_id()` in its row. The COMMIT is delayed, so the client looks the ID up, hears `unclear`, looks at its own data
as the manual says, finds no payment, and pays again. Then the first COMMIT arrives.

Expected: the lookup aborts the open transaction, so there is one payment. In the control the payment does not store its ID.
"""

import contextlib

import psycopg
from lib import CONTROL, need, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE payment (invoice INT, txn TEXT)",
    "CREATE FUNCTION may_pay() RETURNS BOOL LANGUAGE plpgsql AS 'BEGIN RETURN true; END'",
)
session = cluster.connect()
[(txn,)] = session.execute("SELECT synod_txn_id()")
session.execute("SELECT may_pay()")
session.execute("BEGIN")
session.execute(f"INSERT INTO payment VALUES (1, {'NULL' if CONTROL else 'synod_txn_id()'})")

[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
need(not cluster.sql("SELECT * FROM payment"), "the payment is there before its commit")
if status != "pending":
    cluster.sql("INSERT INTO payment VALUES (1, NULL)")
with contextlib.suppress(psycopg.Error):
    session.execute("COMMIT")
[(count,)] = cluster.sql("SELECT count(*) FROM payment")
verdict(count != 1, f"the lookup said {status}, and the invoice was paid {count} times")
