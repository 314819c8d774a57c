"""The disk of a PostgreSQL primary fails to read a table, and the client gets the server's own 58030.

Expected: the rows, or an error that tells the client to try again. In the control the disk is sound. It is played on request.
"""

import os

from lib import BAD_SECTOR, CONTROL, WORK, preloading, verdict
from pgcommits import Background
from pgmember import Members

env = preloading(BAD_SECTOR, BAD=f'"{WORK}/bad"')
cluster = Members().create(env=env, store__compare_interval="0s")
cluster.sql("CREATE TABLE account AS SELECT 100 balance")
# This writes the table's new file past the server's cache.
[(name,)] = cluster.sql("VACUUM FULL account", "SELECT pg_relation_filepath('account')")
if not CONTROL:
    os.link(f"{cluster.data(cluster.primary())}/{name}", f"{WORK}/bad")
session = cluster.connect()
answer = Background(lambda: session.execute("SELECT balance FROM account")).within(30)
verdict(answer == "58030", f"a read got {answer}")
