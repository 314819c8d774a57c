"""On PostgreSQL, the statement after a successful synod_wait() lacks the commit that was waited for.

The session's default isolation is REPEATABLE READ. It sends `SELECT synod_wait(P, MS)` and its read as two statements of one
pipeline, with no BEGIN, as the manual asks. The replica reaches P while the first statement waits.

Expected: the read has every commit up to the position that synod_wait() gave, or synod_wait() is refused, as it is after BEGIN.
What happens: it gives P, and the read shows the old balance. With `control` a Sync lies between the two statements.
"""

import threading

import psycopg
from lib import CONTROL, need, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT)", "CREATE TABLE filler (n INT)")
last = cluster.sql("INSERT INTO account VALUES (1, 100)", "SELECT synod_last_commit()")[0][0]
reader, paid = cluster.connect(cluster.replicas()[0]), []
reader.execute(f"SELECT synod_wait({last}, 20000)")
reader.execute("SET default_transaction_isolation = 'repeatable read'")


def pay():
    paid.append(cluster.sql("UPDATE account SET balance = 20", "SELECT synod_last_commit()")[0][0])
    cluster.sql(*["INSERT INTO filler VALUES (1)"] * 20)


threading.Timer(1, pay).start()
try:
    with reader.pipeline() as pipeline:
        waited = reader.execute(f"SELECT synod_wait({last + 15}, 20000)")
        if CONTROL:
            pipeline.sync()
        read = reader.execute("SELECT balance FROM account")
except psycopg.errors.FeatureNotSupported as error:
    verdict(False, f"refused: {error}")
reached, balance = waited.fetchone()[0], read.fetchone()[0]
need(paid and paid[0] <= reached, "the payment came too late")
verdict(
    balance != 20,
    f"the balance became 20 at position {paid[0]}; synod_wait gave {reached}, and the next statement read {balance}",
)
