"""A MariaDB member stops at an insert that was written for other columns than its table has, and at no other.

Steps: while the replica's store is down, each table is changed on the primary alone, and gets a row. Start that store, and
void each record at which it stops.

Expected: it stops at each of those rows. It applies a row of the table that is the same on both, with its unusual columns.
"""

import signal

from lib import verdict, wait, wait_for, with_probe

COLUMNS = (
    "(id INT PRIMARY KEY, u INT DEFAULT 3, v INT DEFAULT 500, sum DECIMAL(9, 2) DEFAULT 1.25, "
    "way ENUM('in', 'out') DEFAULT 'in', note VARCHAR(8) CHARSET latin1 DEFAULT 'a')"
)
CHANGES = [
    "ADD fee INT DEFAULT 7",
    "DROP note",
    "MODIFY u INT DEFAULT 3 AFTER v",
    "MODIFY v INT UNSIGNED DEFAULT 4000000000",
    "MODIFY sum DECIMAL(9, 3) DEFAULT 1.255",
    "MODIFY way ENUM('out', 'in') DEFAULT 'in'",
    "MODIFY note VARCHAR(2) CHARSET utf8mb4 DEFAULT 'é'",
]
UNUSUAL = (
    "CREATE TABLE `sa.mé` (id INT PRIMARY KEY, y YEAR, b BIT(3), `Ü` INT UNSIGNED, f FLOAT, z TINYINT ZEROFILL, g POINT, "
    "i INT INVISIBLE, a UUID, n INET6, n4 INET4, j JSON, c TEXT COMPRESSED, vc VARCHAR(9) COMPRESSED CHARSET latin1, "
    "h BLOB UNIQUE, e ENUM('', 'a,b') CHARSET utf16, s SET('ÿ', 'b') CHARSET latin1, s2 SET('ÿ', 'b') CHARSET latin1, "
    "k CHAR(4) COLLATE utf8mb4_uca1400_ai_ci, bi BINARY(16), x BIGINT AS (id + 1)) WITH SYSTEM VERSIONING"
)

cluster = with_probe(members=2, store__compare_interval="0s")
cluster.sql(UNUSUAL, *[f"CREATE TABLE t{number} {COLUMNS}" for number in range(len(CHANGES))])
cluster.sql("INSERT INTO `sa.mé` (id) VALUES (1)")
if not cluster.settle(60) or cluster.alarms():
    verdict(True, f"a table that is the same on both is taken for another: {cluster.alarms()}")
primary, (replica,) = cluster.roles()
cluster.kill(f"m{replica}/store", signal.SIGTERM)
for number, change in enumerate(CHANGES):
    cluster.plant(primary, f"ALTER TABLE t{number} {change}")
positions = [cluster.commit(f"INSERT INTO t{number} (id) VALUES (1)") for number in range(len(CHANGES))]
cluster.start(replica, parts=["store"])


def void_where_it_stops(change, position):
    if not wait(lambda: cluster.stopped_at(replica, position), 90):
        verdict(True, f"the replica does not stop at a row that was written after {change}")
    wait_for("the ruling", lambda: cluster.must("dispute", "void", position, "--yes"))


for change, position in zip(CHANGES, positions, strict=True):
    void_where_it_stops(change, position)
verdict(not cluster.settle(120), f"it has stopped at all {len(CHANGES)} rows; " + cluster.synod("status"))
