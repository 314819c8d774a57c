"""On PostgreSQL, a payment that has asked for its ID again commits after the first ID has read `unclear`.

Expected: the lookup aborts the open transaction. With `control` the payment does not ask again.
"""

import contextlib

import psycopg
from lib import CONTROL, verdict
from pgcommits import one, start, status_of

cluster = start()
cluster.sql("CREATE TABLE payment (id int)", "CREATE FUNCTION look() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'")
session = cluster.connect()
txn = one(session, "SELECT synod_txn_id()")
for sql in ("SELECT look()", "BEGIN", *["SELECT synod_txn_id()"] * (not CONTROL), "INSERT INTO payment VALUES (1)"):
    session.execute(sql)
status = status_of(cluster, txn)
with contextlib.suppress(psycopg.Error):
    session.execute("COMMIT")
rows = cluster.sql("SELECT * FROM payment")
verdict(status != "pending" and bool(rows), f"the lookup said {status}, and the payments are now {rows}")
