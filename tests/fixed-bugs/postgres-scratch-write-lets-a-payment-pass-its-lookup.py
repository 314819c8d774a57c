"""On PostgreSQL, a lookup says `unclear` and leaves the payment open, if a check before it has used a temporary table.

A client takes an ID, and calls a function that only checks, by way of a table `ON COMMIT DROP`. It then pays, and its `COMMIT`
is delayed. It looks the ID up, hears `unclear`, finds no payment in its own data, and pays again. Then the first `COMMIT` arrives.

Expected: the lookup aborts the open transaction, so there is one payment. In the control the check has no temporary table.
"""

import contextlib

import psycopg
from lib import CONTROL, need, verdict
from pgcommits import one, start, status_of

cluster = start(members=1)
scratch = "" if CONTROL else "CREATE TEMPORARY TABLE able ON COMMIT DROP AS SELECT 1;"
cluster.sql(
    "CREATE TABLE payment (invoice INT)",
    f"CREATE FUNCTION may_pay() RETURNS BOOL LANGUAGE plpgsql AS 'BEGIN {scratch} RETURN true; END'",
)
session = cluster.connect()
txn = one(session, "SELECT synod_txn_id()")
for statement in ("SELECT may_pay()", "BEGIN", "INSERT INTO payment VALUES (1)"):
    session.execute(statement)
status = status_of(cluster, txn)
need(not cluster.sql("SELECT * FROM payment"), "the payment is there before its commit")
if status != "committed":
    cluster.sql("INSERT INTO payment VALUES (1)")
with contextlib.suppress(psycopg.Error):
    session.execute("COMMIT")
[(count,)] = cluster.sql("SELECT count(*) FROM payment")
verdict(count != 1 or status == "committed", f"the open payment read {status}, and was paid {count} times")
