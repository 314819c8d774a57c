"""On PostgreSQL, payments that `COPY` writes to a foreign table read `aborted`, where the manual promises `unclear`.
  copy       into the foreign table
  partition  into a local partitioned table, of which it is a partition
  dblink     with `dblink_exec` instead

The control sends an `INSERT`. The other server is another database of the same cluster.
More cases: partition, dblink
"""

import sys

from lib import CONTROL, PORT, need, verdict
from pgcommits import one, status_of
from pgkit import Pg

cluster = Pg().create()
cluster.admin("CREATE DATABASE far")
cluster.admin("CREATE TABLE payment AS SELECT 0 key; GRANT ALL ON payment TO u", dbname="far")
cluster.admin(
    "CREATE EXTENSION postgres_fdw; CREATE EXTENSION dblink",
    f"CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{PORT}', dbname 'far')",
    "CREATE USER MAPPING FOR u SERVER far OPTIONS (user 'u', password 'p'); GRANT USAGE ON FOREIGN SERVER far TO u",
)
session = cluster.connect()
session.execute("CREATE TABLE ledger (key int) PARTITION BY LIST (key)")
session.execute("CREATE FOREIGN TABLE payment PARTITION OF ledger DEFAULT SERVER far")
txn = one(session, "SELECT synod_txn_id()")
if CONTROL:
    session.execute("INSERT INTO payment VALUES (1)")
elif "dblink" in sys.argv:
    far = f"host=127.0.0.1 port={PORT} dbname=far user=u password=p"
    session.execute(f"SELECT dblink_exec('{far}', 'INSERT INTO payment VALUES (1)')")
else:
    with session.cursor().copy(f"COPY {'ledger' if 'partition' in sys.argv else 'payment'} FROM STDIN") as copy:
        copy.write_row([1])
need(one(session, "SELECT count(*) FROM payment") != 1, "nothing has changed")
said = status_of(cluster, txn)
verdict(said == "aborted", f"the rows have changed, and the ID reads {said}")
