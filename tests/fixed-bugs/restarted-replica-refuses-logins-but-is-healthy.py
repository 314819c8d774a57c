"""A long batch on the primary has used 100 savepoints, as a loop with an exception handler does. There is a checkpoint, and a replica
is restarted. Once status calls the cluster healthy, that replica must serve.

The bug: it refused every login while the batch ran, and status showed nothing. The control's batch has 10 savepoints.
"""

import signal

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE TABLE payment (id int)")
_, (member, _) = cluster.roles()
batch = cluster.connect()
batch.execute("BEGIN;" + "SAVEPOINT s; INSERT INTO payment VALUES (1); RELEASE s;" * (10 if CONTROL else 100))
batch.pgconn.send_query(b"SELECT pg_sleep(200)")
cluster.checkpoint_all()
cluster.kill(f"m{member}/store", signal.SIGTERM)
cluster.start(member, parts=["store"])
serves = wait(lambda: cluster.role(member), 40, 1)
status = cluster.synod("status").splitlines()[0]
verdict(
    not serves and status.startswith("healthy"),
    f"a read there gives: {cluster.ask('SELECT 1', member=member)}; status says {status}",
)
