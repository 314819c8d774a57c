"""On PostgreSQL, the ID of a declined payment reads `unclear` once its connection commits anything else.

With autocommit on, a guarded UPDATE matches no row, and so spends its ID. The connection's next user commits without an ID.
Expected: `aborted`. In the control a ROLLBACK comes between them.
"""

from lib import CONTROL, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE account AS SELECT 100 balance", "CREATE TABLE visit (id INT)")
with cluster.connect() as session:
    [(txn,)] = session.execute("SELECT synod_txn_id()")
    session.execute("UPDATE account SET balance = balance - 500 WHERE balance >= 500")
    if CONTROL:
        session.execute("ROLLBACK")
    session.execute("INSERT INTO visit VALUES (1)")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status != "aborted", f"the declined payment reads {status}")
