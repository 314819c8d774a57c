"""A primary is cut off. A client that still reaches it rolls some transactions back, and a checkpoint begins. Another member takes over, and
the old one rejoins. A long transaction on the new primary inserts a payment. While it is open there is a checkpoint, and the old member
is restarted and read. The transaction commits. That member must show the payment, also once it is the primary again.

Its `pg_xact` has "aborted" under that transaction's number, so the read has marked the row as dead. The control leaves out the
checkpoint on the primary that is cut off.
"""

import contextlib
import threading
import time

import psycopg
from lib import CONTROL, verdict, wait_for
from pgmember import Members

cluster = Members().create(relays=True)
cluster.sql("CREATE TABLE payment (id int)")
cluster.checkpoint_all()
old, others = cluster.roles()
client, admin = cluster.connect(old), cluster.connect(old, **cluster.superuser())


def send(session, sql):
    def run():
        with contextlib.suppress(psycopg.Error):
            session.execute(sql)

    threading.Thread(target=run, daemon=True).start()
    time.sleep(0.3)


for link in cluster.links_of(old):
    link.cut()
send(client, "BEGIN; INSERT INTO payment VALUES (0); ROLLBACK;" * 20)
if not CONTROL:
    send(admin, "CHECKPOINT")
wait_for("a new primary", lambda: "primary" in map(cluster.role, others))
for link in cluster.links_of(old):
    link.cut(False)
cluster.roles()
payer = cluster.connect()
payer.execute("BEGIN; INSERT INTO payment VALUES (1)")
cluster.sql("CREATE TABLE other_work ()")
cluster.checkpoint_all()
cluster.restart(old)
COUNT = "SELECT count(*) FROM payment"
cluster.sql(COUNT, member=old)
payer.execute("COMMIT")

cluster.make_primary(old)
cluster.roles()
seen = {it: cluster.strong(COUNT, it) for it in [old, *others]}
verdict(
    any(it != [(1,)] for it in seen.values()), f"member {old} is the primary again; payments on each member: {seen}"
)
