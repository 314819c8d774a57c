"""On PostgreSQL, a payment by `dblink_send_query` commits after its lookup has said `unclear`.

Expected: `pending` for as long as the other server can go on with it. The control uses `dblink_exec`. It is played on request.
"""

from lib import CONTROL
from pgcommits import Background, judge_the_lookup_of_a_held_payment, one, start

cluster = start(members=1)
root = cluster.superuser()
other = "host=127.0.0.1 port={} dbname=d user={user} password={password}".format(cluster.port, **root)
cluster.sql("CREATE TABLE payment (key int); CREATE EXTENSION dblink", **root)
holder, session = cluster.connect(), cluster.connect(**root)
holder.execute("SELECT pg_advisory_lock(1)")
session.execute(f"SELECT dblink_connect('other', '{other}')")
txn = one(session, "SELECT synod_txn_id()")
pay = "INSERT INTO payment SELECT 1 FROM pg_advisory_xact_lock(1)"
Background(lambda: session.execute(f"SELECT dblink_{'exec' if CONTROL else 'send_query'}('other', '{pay}')"))
judge_the_lookup_of_a_held_payment(cluster, txn, holder, root)
