"""On PostgreSQL, a request commits a payment and then fails, and its error's code does not tell of the commit.

Expected: 08007. Happens: 22012, as if the division had come first. In the control it fails by a timeout.
"""

from lib import CONTROL, need, verdict
from pgcommits import Background
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT)")
failure = "SET statement_timeout = 100; SELECT pg_sleep(20)" if CONTROL else "SELECT 1 / 0"
session = cluster.connect()
answer = Background(lambda: session.execute(f"BEGIN; INSERT INTO payment VALUES (1); COMMIT; {failure}")).within(30)
need(cluster.sql("SELECT id FROM payment"), "the payment has not committed")
verdict(answer != "08007", f"the payment has committed, and its request got {answer}")
