"""On PostgreSQL's primary at `READ COMMITTED`, a `COPY` that waits for a rewrite of its table finds it empty, with no error.

Expected: four rows, or an error. A stock server is asked too, to show that it does the same. In the control the table is only locked.
"""

import psycopg
from lib import CONTROL, PORT, verdict, wait_for
from pgcommits import Background
from pgkit import Pg, StockPg


def rows_behind_a_rewrite(conninfo):
    with psycopg.connect(conninfo, autocommit=True) as keeper, psycopg.connect(conninfo, autocommit=True) as reader:

        def count():
            with reader.cursor().copy("COPY t TO STDOUT") as copy:
                return len(list(copy.rows()))

        keeper.execute("CREATE TABLE t AS SELECT generate_series(1, 4) id")
        keeper.execute("BEGIN; " + ("LOCK t" if CONTROL else "ALTER TABLE t ALTER id TYPE bigint"))
        read = Background(count)
        wait_for("the read to wait", lambda: keeper.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        keeper.execute("COMMIT")
        return read.result if read.within(60) == "ok" else read.answer


ours, stock = (rows_behind_a_rewrite(it.conninfo()) for it in (Pg().create(members=1), StockPg("stock", PORT + 900)))
verdict(ours not in (4, "40001"), f"the cluster gave {ours} rows, and a stock server {stock}")
