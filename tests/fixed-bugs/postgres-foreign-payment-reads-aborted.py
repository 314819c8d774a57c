"""On PostgreSQL, a payment through `postgres_fdw` commits, and its ID reads `aborted`.

The foreign table is in another database of the same cluster, so the payment is in this very log.

Expected: anything but `aborted`, which allows a retry. Happens: OK, the row on all members, and `aborted`.
In the control the transaction writes a local row too.
In the case `lookup` it does so as well, and its ID is looked up while the other database commits. Half of the payment stays.
Its control looks up before the `COMMIT`.

More cases: lookup
"""

import psycopg
from lib import CONTROL, PORT, sys, verdict, wait, wait_for
from pgcommits import Background, one, start, status_of, waits_for_a_lock

cluster = start()
root = cluster.superuser()
cluster.sql(
    "CREATE DATABASE ledger OWNER u",
    "CREATE EXTENSION postgres_fdw",
    "GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw TO u",
    **root,
)
ledger = psycopg.connect(host="127.0.0.1", port=PORT, dbname="ledger", user="u", password="p", autocommit=True)
ledger.execute("CREATE TABLE payment (amount int)")
cluster.sql(
    f"CREATE SERVER ledger FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{PORT}', dbname 'ledger')",
    "CREATE USER MAPPING FOR u SERVER ledger OPTIONS (user 'u', password 'p')",
    "CREATE FOREIGN TABLE payment (amount int) SERVER ledger; CREATE TABLE note (n int)",
)
if "lookup" in sys.argv:
    # A deferred key makes that commit wait for another session.
    ledger.execute("ALTER TABLE payment ADD UNIQUE (amount) INITIALLY DEFERRED")
    ledger.execute("BEGIN; INSERT INTO payment VALUES (50)")
    session = cluster.connect()
    session.execute("BEGIN; INSERT INTO note VALUES (1); INSERT INTO payment VALUES (50)")
    txn = one(session, "SELECT synod_txn_id()")
    if not CONTROL:
        Background(lambda: session.execute("COMMIT"))
        wait_for("the commit to wait", lambda: waits_for_a_lock(cluster))
    [(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
    ledger.execute("ROLLBACK")
    rows = wait(lambda: ledger.execute("TABLE payment").fetchall(), 3)
    verdict(
        rows and status == "aborted",
        f"the ID reads {status}; the payments are {rows}, and the notes {cluster.sql('TABLE note')}",
    )
with cluster.connect() as session:
    session.execute("BEGIN")
    txn = one(session, "SELECT synod_txn_id()")
    try:
        session.execute("INSERT INTO payment VALUES (50)" + "; INSERT INTO note VALUES (1)" * CONTROL)
        session.execute("COMMIT")
    except psycopg.Error:
        pass
status, rows = status_of(cluster, txn), ledger.execute("TABLE payment").fetchall()
verdict(rows and status == "aborted", f"the payments are {rows}, and the ID reads {status}")
