"""On PostgreSQL, a payment on another server still commits after a lookup has said `unclear`.

The other server's commit waits for a lock as the ID is looked up. The payment is a request of two statements with no `BEGIN`, of which one
writes to a foreign table. In `dblink` it is a `dblink_exec` after `BEGIN`.

Expected: `pending` until the other server has answered, as in the control, where the request has one statement and no `BEGIN`.
Happens: `unclear`, the client finds no payment, and then it appears.

More cases: dblink
"""

import sys

from lib import CONTROL
from pgcommits import Background, judge_the_lookup_of_a_held_payment, one, start

cluster = start(members=1)
root = cluster.superuser()
other = "host=127.0.0.1 port={} dbname=d user={user} password={password}".format(cluster.port, **root)
cluster.sql(
    "CREATE TABLE payment (key int); CREATE EXTENSION dblink; CREATE EXTENSION postgres_fdw",
    "CREATE FUNCTION waits() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END'",
    "CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON payment INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION waits()",
    f"CREATE SERVER other FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{cluster.port}', dbname 'd')",
    "CREATE USER MAPPING FOR CURRENT_USER SERVER other OPTIONS (user '{user}', password '{password}')".format(**root),
    "CREATE FOREIGN TABLE abroad (key int) SERVER other OPTIONS (table_name 'payment')",
    **root,
)
if "dblink" in sys.argv:
    steps = [*["BEGIN"] * (not CONTROL), f"SELECT dblink_exec('{other}', 'INSERT INTO payment VALUES (1)')"]
else:
    steps = ["SET LOCAL lock_timeout = '1min'; " * (not CONTROL) + "INSERT INTO abroad VALUES (1)"]
holder, session = cluster.connect(), cluster.connect(**root)
holder.execute("SELECT pg_advisory_lock(1)")
txn = one(session, "SELECT synod_txn_id()")
payment = Background(lambda: [session.execute(sql) for sql in steps])
judge_the_lookup_of_a_held_payment(cluster, txn, holder, root)
