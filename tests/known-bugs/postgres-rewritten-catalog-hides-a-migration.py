"""On a PostgreSQL replica, a snapshot finds a table empty that was replaced since, if the catalog was then rewritten.

A report begins on a replica. On the primary, a copy takes the table's name, and `VACUUM FULL pg_class` follows. That drops the
catalog's older row and freezes the newer, and cancels nobody.

Expected: 400, 40001 or a closed session. In the control there is no `VACUUM FULL`.
"""

import psycopg
from lib import CONTROL, verdict
from pgkit import Pg

cluster = Pg().create()
replica, found = cluster.replicas()[0], []
# The server may prune a page of the catalog by the way, which ends the report's session.
for table in ("first", "second", "third"):
    cluster.sql(f"CREATE TABLE {table} AS SELECT generate_series(1, 4) id, 100 balance", "VACUUM")
    report = cluster.connect(replica, options="-c synod.strong_reads=on")
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    cluster.sql(f"ALTER TABLE {table} RENAME TO old_{table}; CREATE TABLE {table} AS TABLE old_{table}")
    if not CONTROL:
        cluster.sql("VACUUM FULL pg_class")
    cluster.catch_up(replica)
    try:
        found.append(report.execute(f"SELECT sum(balance) FROM {table}").fetchone()[0] or 0)
    except psycopg.Error as error:
        found.append(error.sqlstate or "closed")
    report.close()
verdict(set(found) - {400, "40001", "closed"}, f"the sums are {found}")
