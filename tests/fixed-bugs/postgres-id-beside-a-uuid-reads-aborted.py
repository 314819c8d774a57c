"""On PostgreSQL, a committed payment reads `aborted` if its ID came with a UUID on a used connection, and its client asks again.

Steps, with autocommit on: an earlier user takes an ID, and its `UPDATE` changes nothing. The next saves the ID from
`SELECT synod_txn_id(), uuid_generate_v4()`, begins, asks again, pays and commits.
Expected: `committed` or `unclear`. Happens: it is given the spent ID, which is not made doubtful, and the second question replaces that.
With `control` there is no earlier user.
"""

from lib import CONTROL, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql('CREATE EXTENSION "uuid-ossp"', **cluster.superuser())
cluster.sql("CREATE TABLE payment (key uuid PRIMARY KEY)")
with cluster.connect() as session:
    if not CONTROL:
        session.execute("SELECT synod_txn_id()")
        session.execute("UPDATE payment SET key = key")
    saved, key = session.execute("SELECT synod_txn_id(), uuid_generate_v4()").fetchone()
    with session.transaction():
        session.execute("SELECT synod_txn_id()")
        session.execute("INSERT INTO payment VALUES (%s)", [key])
[(status, count)] = cluster.sql(f"SELECT synod_txn_status('{saved}'), count(*) FROM payment")
verdict(status == "aborted", f"{count} payment is there, and {saved} reads {status}")
