"""On PostgreSQL, the ID of a payment that `dblink` makes reads `aborted`.

Expected: any other answer. With `control` the client inserts the row itself.
"""

from lib import CONTROL, verdict
from pgcommits import one, start, status_of

cluster = start()
cluster.sql("CREATE TABLE payment (id int)", "CREATE EXTENSION dblink", **cluster.superuser())
other = "host=127.0.0.1 port={} dbname=d user={user} password={password}".format(cluster.port, **cluster.superuser())
insert = "INSERT INTO payment VALUES (1)"
with cluster.connect(**cluster.superuser()) as session:
    txn = one(session, "SELECT synod_txn_id()")
    session.execute(insert if CONTROL else f"SELECT dblink_exec('{other}', '{insert}')")
status, rows = status_of(cluster, txn), cluster.sql("TABLE payment", **cluster.superuser())
verdict(status == "aborted" and rows, f"the ID reads {status}, and the payments are {rows}")
