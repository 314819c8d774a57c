"""On PostgreSQL at the default `READ COMMITTED`, a `COPY` or a `STABLE` function misses a partition's rows, with no error.

One transaction replaces the partition by a copy of it, and the reader waits for that. The table has four rows at every position.

Expected: four rows, or an error. In the control the table is only locked.
"""

import concurrent.futures

import psycopg
from lib import CONTROL, verdict, wait_for
from pgkit import Pg

SWAP = (
    "ALTER TABLE t DETACH PARTITION b; CREATE TABLE c AS TABLE b;"
    "ALTER TABLE t ATTACH PARTITION c FOR VALUES IN (3, 4); DROP TABLE b"
)


def count(sql):
    try:
        with cluster.connect() as session:
            if not sql.startswith("COPY"):
                return session.execute(sql).fetchone()[0]
            with session.cursor().copy(sql) as copy:
                return len(list(copy.rows()))
    except psycopg.Error as error:
        return error.sqlstate


cluster = Pg().create()
cluster.sql(
    "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE a PARTITION OF t FOR VALUES IN (1, 2)",
    "CREATE TABLE b PARTITION OF t FOR VALUES IN (3, 4); INSERT INTO t SELECT generate_series(1, 4)",
    "CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'",
)
reads = ["SELECT count(*) FROM t", "SELECT total()", "COPY (TABLE t) TO STDOUT"]
with cluster.connect() as keeper, concurrent.futures.ThreadPoolExecutor() as pool:
    keeper.execute(f"BEGIN; {'LOCK t' if CONTROL else SWAP}")
    answers = pool.map(count, reads)
    wait_for("the reads to wait", lambda: len(cluster.sql("SELECT 1 FROM pg_locks WHERE NOT granted")) >= len(reads))
    keeper.execute("COMMIT")
    found = dict(zip(reads, answers, strict=True))
verdict(set(found.values()) - {4, "40001"}, found)
