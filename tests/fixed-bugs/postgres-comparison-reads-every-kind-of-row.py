"""Sound PostgreSQL members hold the same rows, however those were written and whatever their database is like.

Expected: `synod verify` passes, before and after a crash of the primary. With `control` there are only plain databases.
"""

import signal

from lib import CONTROL, verdict
from pgkit import Pg

ROWS = [
    "CREATE TABLE t (id int PRIMARY KEY, flag bool, amount int8, body text, spare int)",
    "INSERT INTO t SELECT n, n % 2 = 0, nullif(n % 3, 0), repeat('x', n) FROM generate_series(1, 3000) n",
    "UPDATE t SET amount = 7 WHERE id % 5 = 0",
    "UPDATE t SET body = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n) WHERE id < 9",
    "INSERT INTO t VALUES (1), (0) ON CONFLICT (id) DO UPDATE SET spare = 1",
    "ALTER TABLE t DROP flag, ADD late int DEFAULT 4",
    "BEGIN; SELECT FROM t FOR SHARE; SAVEPOINT s; UPDATE t SET spare = 2 WHERE id < 99; COMMIT",
    "BEGIN; DELETE FROM t; ROLLBACK",
    "CREATE TABLE frozen AS TABLE t",
    "VACUUM FREEZE frozen",
    "CREATE TABLE rewritten AS TABLE t",
    "VACUUM FULL rewritten",
    "CREATE TABLE bare AS SELECT FROM t",
    "ANALYZE",
]
IN_ENCODING = "CREATE DATABASE {0} TEMPLATE template0 ENCODING '{0}' LOCALE 'C'".format

cluster = Pg().create()
cluster.sql(*ROWS)
if not CONTROL:
    # As text this would take over a gigabyte.
    cluster.sql("CREATE TABLE vast AS SELECT array_fill(1e131000, ARRAY[9000])")
    cluster.sql(*map(IN_ENCODING, ["mule_internal", "sql_ascii", "latin1"]))
    cluster.sql(b'CREATE DATABASE "caf\xe9"', b'CREATE TABLE t AS SELECT 1 AS "caf\xe9"', dbname="sql_ascii")
    cluster.sql("ALTER DATABASE latin1 ALLOW_CONNECTIONS false CONNECTION LIMIT 0", f'CREATE DATABASE "{1:#>63}"')
primary, _ = cluster.roles()
status, said = cluster.command("verify")
if not status:
    cluster.kill(f"m{primary}/store", signal.SIGKILL)
    cluster.up().roles()
    status, said = cluster.command("verify")
verdict(status or cluster.gave_up(), f"{said} {cluster.gave_up()}")
