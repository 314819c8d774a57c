"""A strong reader on a PostgreSQL replica keeps a cursor open at `READ COMMITTED`, and a vacuum of another table comes.
Its next request waits for replay, which waits for the cursor, so it is ended. The control is at `REPEATABLE READ`.

It depends on timing. It is played on request.
"""

import psycopg
from lib import CONTROL, verdict, wait_for
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 9) id", "CREATE TABLE other AS TABLE t")
replica, writer = cluster.replicas()[0], cluster.connect()
reader = wait_for("the replica", lambda: cluster.connect(replica, options="-c synod.strong_reads=on"))
reader.execute(f"BEGIN ISOLATION LEVEL {'REPEATABLE READ' if CONTROL else 'READ COMMITTED'}")
reader.execute("DECLARE c CURSOR FOR TABLE t; FETCH c")
for sql in ("DELETE FROM other", "VACUUM (TRUNCATE false) other", "INSERT INTO other VALUES (1)"):
    writer.execute(sql)
try:
    reader.execute("FETCH c; COMMIT")
except psycopg.Error as error:
    verdict(True, error)
verdict(False, "it has committed")
