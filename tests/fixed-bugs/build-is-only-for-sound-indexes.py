"""Writes go on beside a new index only where InnoDB keeps that index right, and the error for any other names a way that works.

Each change runs beside a writer in another time zone, with a time limit under which even a small table is built if it can be.
"""

from beside_a_build import alter_beside
from lib import Cluster, failed, run, verdict

IS_BUILT = {
    "ADD INDEX (at)": True,
    "ADD UNIQUE (at DESC, id), DROP INDEX name, COMMENT 'c'": True,
    "ADD INDEX (at), RENAME INDEX name TO other": True,
    "ADD c INT AFTER id, ADD INDEX (c)": True,
    "ADD INDEX (day)": False,
    "ADD INDEX (day), FORCE": True,
    "ADD INDEX (day), LOCK = SHARED": True,
    "MODIFY name VARCHAR(40) COLLATE utf8mb4_bin": False,
    "MODIFY name VARCHAR(40) COLLATE utf8mb4_bin, FORCE": True,
    "MODIFY name VARCHAR(50), ADD INDEX (at)": False,
}
cluster, wrong = Cluster().create("--lease", "3s", cnf="default_time_zone = '+00:00'"), []
count_builds = lambda: sum(cluster.output(it).count("is being built") for it in cluster.members)
update = lambda n: f"UPDATE t SET name = 'n{n}', at = FROM_UNIXTIME(1622570400 + {n}) WHERE id = {n % 2000 + 1}"
for change, is_built in IS_BUILT.items():
    cluster.sql(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(40), at TIMESTAMP NULL, day DATE AS (DATE(at)), KEY (name))",
        "INSERT t (id, name) SELECT seq, MD5(seq) FROM seq_1_to_20000",
    )
    before = count_builds()
    statement = f"SET max_statement_time = 60; ALTER TABLE t {change}"
    answer, _ = alter_beside(cluster, statement, update, "SET time_zone = '+09:00'")
    checks = []
    for member in cluster.members:
        cluster.catch_up(member)
        checks += [row[2:] for row in cluster.sql("CHECK TABLE t EXTENDED", member=member)]
    if failed(answer) or count_builds() - before != is_built or set(checks) != {("status", "OK")}:
        wrong.append((change, answer, count_builds() - before, checks[:2]))

cluster.sql("ALTER TABLE t DROP day", "ALTER TABLE t ADD digest CHAR(64) AS (SHA2(REPEAT(name, 9), 256))")
before, statement = count_builds(), "SET max_statement_time = 60; ALTER TABLE t ADD INDEX (digest)"
answer, _ = alter_beside(cluster, statement, update, "SET NAMES latin1, sql_mode = '', time_zone = '+09:00'")
checks = [row[2:] for row in cluster.sql("CHECK TABLE t EXTENDED")]
if failed(answer) or count_builds() == before or checks != [("status", "OK")]:
    wrong.append(("a column that no setting affects", answer, count_builds() - before, checks[:2]))

cluster.sql("ALTER TABLE t ADD slow CHAR(64) AS (SHA2(REPEAT(id / 3, 900000), 256))")
answer = cluster.ask("SET max_statement_time = 9; ALTER TABLE t ADD INDEX (slow)", timeout=90)
if answer != 1969 or "FORCE" not in run.message:
    wrong.append(("a slow index", answer, run.message))
verdict(wrong, f"wrong changes, with their answers, builds and checks: {wrong}")
