"""On each replica, a client stops reading while it is sent a long error message. The table is changed and vacuumed on the primary,
which then crashes. A session that holds up replay must be ended, and a new primary must take writes within 10 s.

The server sends an error before it aborts the transaction, and holds off all interrupts meanwhile, SIGTERM too.
The message quotes the value that could not be cast. In the control, the clients stall on rows.
"""

import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create()
cluster.sql(
    "CREATE TABLE payment AS SELECT id, repeat('x', 8000000) note FROM generate_series(1, 4) id",
    "CREATE TABLE probe (id int)",
)
primary, replicas = cluster.roles()
readers = []
for member in replicas:
    cluster.catch_up(member)
    readers.append(cluster.connect(member))
    readers[-1].pgconn.send_query(b"SELECT note FROM payment" if CONTROL else b"SELECT note::int FROM payment")
time.sleep(2)
cluster.sql("UPDATE payment SET note = '' WHERE id = 1", "VACUUM payment", "INSERT INTO probe VALUES (1)")
time.sleep(3)
cluster.crash(primary)
began = time.monotonic()
writes = wait(lambda: cluster.sql("INSERT INTO probe VALUES (2)", connect_timeout=2) == [], 30)
gap = time.monotonic() - began
verdict(gap > 10, f"writes stopped for {'over ' * (not writes)}{gap:.1f} s")
