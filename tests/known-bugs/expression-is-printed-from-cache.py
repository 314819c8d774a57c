"""An ALTER TABLE prints a table's expressions from the copy that the server has open, into which it may have put a
CONVERT. Whether it has depends on the session's character set, and on whether the table was in that member's cache. Any
ALTER of such a table can then stop all writes.

It depends on timing.
"""

import time

from lib import CONTROL, MEMBERS, cases

TABLE = "CREATE TABLE t (id INT PRIMARY KEY, day DATE, code VARCHAR(9), label VARCHAR(40) AS (CONCAT(DATE_FORMAT(day, '%M'), code)))"
CHANGE = "ALTER TABLE t ADD memo TEXT"


def utf8_client(cluster):
    """The client speaks utf8mb3, as many drivers do."""
    cluster.script(TABLE, f"SET NAMES {'utf8mb4' if CONTROL else 'utf8'}", CHANGE)


def narrow_table(cluster):
    """No session has any setting of its own."""
    cluster.script(
        TABLE.replace("DATE_FORMAT(day, '%M')", "MONTHNAME(day)"),
        f"ALTER TABLE t CONVERT TO CHARACTER SET {'utf8mb4' if CONTROL else 'ascii'}",
        CHANGE,
    )


def one_replica(cluster):
    """Only the table cache differs: one replica has just been read."""
    cluster.sql(TABLE)
    cluster.settle()
    time.sleep(2)
    for member in MEMBERS:
        cluster.sql("FLUSH LOCAL TABLES", member=member, user=None)
    if not CONTROL:
        cluster.sql("SELECT * FROM t", member=cluster.replicas()[0])
    cluster.script(f"SET NAMES {'utf8mb4' if CONTROL else 'utf8'}", CHANGE)


cases(utf8_client, narrow_table, one_replica)
