"""On PostgreSQL, a payment by `dblink_send_query` commits after its lookup has said `unclear`.

Expected: `pending` for as long as the other server can go on with it. The control uses `dblink_exec`. It is played on request.
"""

from lib import CONTROL, verdict, wait, wait_for
from pgcommits import Background, one, start, waits_for_a_lock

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
wait_for("the payment to wait", lambda: waits_for_a_lock(cluster))
[(said,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')", **root)
before = cluster.sql("TABLE payment", **root)
holder.close()
after = wait(lambda: cluster.sql("TABLE payment", **root), 5) or []
verdict(
    said != "pending" and before != after,
    f"the lookup said {said} with {len(before)} payments, and now there are {len(after)}",
)
