"""On MariaDB, a table is partitioned by `KEY` of two columns, and an `ALTER TABLE` moves one of them before the other.

The server hashes the columns in the table's order, and the change copies nothing. With `key` a table partitioned by `KEY ()` of
its unique key gets a narrower primary key instead. There is no fault.
Expected: the change is refused or moves the rows, and the members go on. The control says `ALGORITHM = COPY`.
Seen: searches miss rows, and an update that finds them by a scan stops the replicas.
More cases: key
"""

import sys

from lib import CONTROL, attack, failed

ROWS = 40
if "key" in sys.argv:
    KEY, BY, CHANGE = "UNIQUE (a, b)", "", "ADD PRIMARY KEY (a)"
else:
    KEY, BY, CHANGE = "PRIMARY KEY (a, b)", "a, b", "MODIFY b INT NOT NULL FIRST"


def steps(cluster):
    cluster.sql(
        f"CREATE TABLE t (a INT NOT NULL, b INT NOT NULL, balance INT, {KEY}) PARTITION BY KEY ({BY}) PARTITIONS 5",
        f"INSERT t SELECT seq, seq + 100, 100 FROM seq_1_to_{ROWS}",
    )
    if failed(cluster.ask(f"ALTER TABLE t {CHANGE}" + (", ALGORITHM = COPY" if CONTROL else ""))):
        return cluster.harm()
    searches = [f"SELECT balance FROM t WHERE a = {it} AND b = {it + 100}" for it in range(1, ROWS + 1)]
    missed = cluster.script(*searches).count(())
    cluster.sql("UPDATE t SET balance = balance + 1")
    harm = cluster.harm()
    return (missed or harm) and f"searches miss {missed} of {ROWS} rows; after an update: {harm}"


attack(steps)
