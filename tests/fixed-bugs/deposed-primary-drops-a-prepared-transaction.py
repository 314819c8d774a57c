"""A primary is cut off. A client that still reaches it rolls some transactions back, and a checkpoint begins. Another member takes over, and
the old one rejoins. A payment is prepared on the new primary, and that is acknowledged. After a switchover back to the old member,
`COMMIT PREPARED` must commit it.

The checkpoint has written "aborted" to `pg_xact` for transaction numbers that the log never saw, and the next primary uses them again.
So the old member takes the prepared transaction for a stale one, and drops it. The control leaves out the checkpoint.
"""

import contextlib
import threading
import time

import psycopg
from lib import CONTROL, need, verdict, wait_for
from pgmember import Members

cluster = Members().create(relays=True, conf="max_prepared_transactions = 10")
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
cluster.sql("BEGIN", "INSERT INTO payment VALUES (1)", "PREPARE TRANSACTION 'payment 1'")
need(cluster.sql("SELECT gid FROM pg_prepared_xacts"), "it is not prepared")

cluster.make_primary(old)
cluster.roles()
answer = cluster.ask("COMMIT PREPARED 'payment 1'")
seen = {
    it: cluster.strong("SELECT (SELECT count(*) FROM payment), (SELECT count(*) FROM pg_prepared_xacts)", it)
    for it in cluster.members
}
verdict(
    answer or any(it != [(1, 0)] for it in seen.values()),
    f"COMMIT PREPARED on member {old}: {answer or 'done'}; payments and prepared transactions: {seen}; "
    f"members that call it stale: {cluster.saying('removing stale two-phase state')}",
)
