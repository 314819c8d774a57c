"""On PostgreSQL, a committed payment reads `aborted` if its client has fetched a UUID after its ID, and asks for the ID again.

Steps, with autocommit on: take an ID and save it. `SELECT uuid_generate_v4()`. Begin, ask for the ID again, pay and commit.
Expected: the saved ID does not read `aborted`, since nothing has failed or been declined, and a retry would pay twice.
Happens: the volatile function spends the ID, and the second question replaces it.
With `control` the UUID comes from the built-in function.
"""

from lib import CONTROL, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql('CREATE EXTENSION "uuid-ossp"', **cluster.superuser())
cluster.sql("CREATE TABLE payment (key uuid PRIMARY KEY)")
with cluster.connect() as session:
    one = lambda sql: session.execute(sql).fetchone()[0]
    saved = one("SELECT synod_txn_id()")
    key = one("SELECT gen_random_uuid()" if CONTROL else "SELECT uuid_generate_v4()")
    with session.transaction():
        again = one("SELECT synod_txn_id()")
        session.execute("INSERT INTO payment VALUES (%s)", [key])
[(status, count)] = cluster.sql(f"SELECT synod_txn_status('{saved}'), count(*) FROM payment")
verdict(status == "aborted", f"{count} payment is there, and {saved} reads {status}; asking again gave {again}")
