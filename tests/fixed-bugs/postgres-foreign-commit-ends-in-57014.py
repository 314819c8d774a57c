"""On PostgreSQL, a request that has committed a write to a foreign table ends in 57014, and not in 08007. Needs postgres_fdw.

The request is `BEGIN; INSERT ...; COMMIT; SELECT ...`, and its last statement runs out of time.

Expected: 08007.
Happens: 57014, which tells the client that it may send the request again.
The control writes to the table itself.
"""

from lib import *
from pgcommits import Background, start

cluster = start()
cluster.sql("CREATE TABLE payment (key int)")
cluster.sql(
    "CREATE EXTENSION postgres_fdw",
    f"CREATE SERVER other FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{PORT}', dbname 'd')",
    "CREATE USER MAPPING FOR u SERVER other OPTIONS (user 'u', password 'p')",
    "CREATE FOREIGN TABLE abroad (key int) SERVER other OPTIONS (table_name 'payment')",
    "GRANT ALL ON abroad TO u",
    **cluster.superuser(),
)
session = cluster.connect(options="-c statement_timeout=2s")
request = f"BEGIN; INSERT INTO {'payment' if CONTROL else 'abroad'} VALUES (1); COMMIT; SELECT pg_sleep(9)"
answer = Background(lambda: session.execute(request)).within(30)
need(cluster.sql("SELECT key FROM payment"), "the payment has not committed")
verdict(answer == "57014", f"the payment has committed, and its request got {answer}")
