"""On PostgreSQL, a payment commits after its lookup has said `unclear`, if a step before it has only sent a notification.

Steps, with autocommit on: take an ID, send the step, `BEGIN` and pay. The ID is looked up, and then the `COMMIT` arrives.
Other steps that commit no lasting row do the same, and so does asking again after nine checks.

Expected: the lookup aborts the payment, since there was no "commit of lasting rows, `COMMIT` or `ROLLBACK`".
In the control a function sends the notification.
"""

from lib import CONTROL, verdict
from pgcommits import Background, one, start, status_of

ID = "SELECT synod_txn_id()"
STEPS = [
    ["SELECT pg_notify('audit', 'paying')"],
    ["NOTIFY audit"],
    ["SELECT setval('line', 1)"],
    ["CREATE TEMPORARY TABLE basket (item int)", "DISCARD PLANS"],
    ["SELECT looks()", ID] * 9,
]
cluster = start(members=1)
cluster.sql(
    "CREATE TABLE payment (key int); CREATE SEQUENCE line",
    "CREATE FUNCTION looks() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'",
    "CREATE FUNCTION tells() RETURNS void LANGUAGE plpgsql AS 'BEGIN NOTIFY audit; END'",
)
wrong = []
for key, steps in enumerate([["SELECT tells()"]] if CONTROL else STEPS):
    session = cluster.connect()
    txn = one(session, ID)
    for sql in (*steps, "BEGIN", f"INSERT INTO payment VALUES ({key})"):
        session.execute(sql)
    said = status_of(cluster, txn)
    Background(lambda: session.execute("COMMIT")).within(60)
    if cluster.sql(f"SELECT key FROM payment WHERE key = {key}"):
        wrong.append(f"{said} after {steps[:2]}")
verdict(wrong, f"these committed after their lookup: {wrong}")
