"""On a replica, one client stops reading while its query holds a page that replay must clean. Another, in another database, has
paused its export and holds up nothing. Only the first may be ended.

The bug: every stalled session with a snapshot was ended. In the control, the first client reads its rows.
"""

import time

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create()
_, (member, _) = cluster.roles()
cluster.admin("CREATE DATABASE other")
cluster.sql(
    "CREATE TABLE payment WITH (autovacuum_enabled = off) AS SELECT id, repeat('x', 8000000) FROM generate_series(1, 4) id",
    *("BEGIN", "INSERT INTO payment VALUES (9, '')", "ROLLBACK", "CREATE TABLE probe (id int)"),
)
cluster.catch_up(member)
reader, export = cluster.connect(member), cluster.connect(member, dbname="other", **cluster.superuser())
export.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 20000)")
reader.pgconn.send_query(b"SELECT * FROM payment")
if CONTROL:
    reader.pgconn.get_result()
time.sleep(2)
cluster.sql("VACUUM payment", "INSERT INTO probe VALUES (1)")
time.sleep(3)
reader.close()
result = export.pgconn.get_result()
verdict(
    result.ntuples != 20000, f"the export has {result.ntuples} of 20000 rows; {result.error_message.decode().strip()}"
)
