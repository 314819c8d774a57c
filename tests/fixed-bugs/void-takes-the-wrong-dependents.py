"""A void takes exactly the transactions that rest on its record, whatever kind of change that is.

Steps: while the replicas' stores are down, play each shape below in a database of its own. Void each statement that is marked
`!`. Those marked `+` depend on it. A twin of each database has had only the other statements.

Expected: the command names just the marked ones, and refuses to void a schema change without them. All members and a restore
then hold the same in each database as in its twin.

More cases: rowstore
"""

import re
import sys

from lib import PORT, WORK, Cluster, need, verdict, wait

ENGINE = "rowstore" if "rowstore" in sys.argv else "mariadb"
COLUMNS = "(id INT PRIMARY KEY, u INT, v INT)"
START = f"CREATE TABLE t {COLUMNS}; CREATE TABLE u {COLUMNS}; INSERT INTO t VALUES (1, 1, 1)"
T, U = "INSERT INTO t VALUES (2, 3, 4)", "INSERT INTO u VALUES (5, 6, 7)"
SHAPES = [
    f"!CREATE TABLE w {COLUMNS}; +BEGIN & INSERT INTO w VALUES (1, 2, 3) & {T} & COMMIT; +DELETE FROM t WHERE id = 2; {U}",
    f"!DROP TABLE t; +CREATE TABLE t {COLUMNS}; +{T}; {U}",
    f"DROP TABLE t; !CREATE TABLE t {COLUMNS}; +{T}; +DROP TABLE t; {U}",
    f"!CREATE DATABASE @x; +CREATE TABLE @x.t {COLUMNS}; +INSERT INTO @x.t VALUES (2, 3, 4); {T}",
    f"!{T}; DROP TABLE t; CREATE TABLE t {COLUMNS}; {T}",
]
if ENGINE == "mariadb":
    SHAPES += [
        f"!ALTER TABLE t ADD fee INT AFTER id; +INSERT INTO t VALUES (2, 3, 4, 5); +CREATE TABLE w LIKE t; {U}",
        f"!ALTER TABLE t DROP u; +INSERT INTO t VALUES (2, 3); {U}; DROP TABLE t; CREATE TABLE t {COLUMNS}; {T}",
        f"!ALTER TABLE `@`.`t` MODIFY u INT AFTER v; +{T}; {U}",
        f"!ALTER TABLE t RENAME COLUMN u TO v, RENAME COLUMN v TO u; +{T}",
        "!ALTER TABLE t MODIFY v INT UNSIGNED; +INSERT INTO t VALUES (2, 3, 4000000000)",
        f"!RENAME TABLE t TO w, u TO t, w TO u; +{T}; +{U}",
        f"!TRUNCATE t; +{T}; {U}",
        f"!ALTER TABLE t ADD UNIQUE (u, v); {T}",
        f"!ALTER TABLE t ADD UNIQUE (u) USING HASH; {T}; UPDATE t SET v = 8; DELETE FROM t WHERE id = 1",
        f"!ALTER TABLE t DEFAULT CHARSET utf8mb4, MAX_ROWS = 9; {T}",
        f"!ALTER TABLE t ENGINE = InnoDB WITH SYSTEM VERSIONING; +{T}",
        f"!TRUNCATE t; +{T}; TRUNCATE t; {T}",
        f"!TRUNCATE t; DROP TABLE t; CREATE TABLE t {COLUMNS}; {T}",
        "!ALTER TABLE t ADD f INT AFTER id; CREATE TABLE w (id INT KEY REFERENCES t (id)); INSERT INTO w VALUES (1)",
        "!ALTER TABLE t ADD f INT UNIQUE; +CREATE TABLE w (id INT KEY REFERENCES t (F))",
        (
            "CREATE TABLE w (v INT NOT NULL); !INSERT INTO w VALUES (1); INSERT INTO w VALUES (2); "
            "ALTER TABLE w ADD x INT, ADD PRIMARY KEY (v); UPDATE w SET x = 1 WHERE v = 2; +DELETE FROM w WHERE v = 1"
        ),
        f"!CREATE TABLE IF NOT EXISTS t {COLUMNS}; {T}",
        f"!{T}; RENAME TABLE t TO w, u TO t; {T}; +UPDATE w SET v = 9 WHERE id = 2",
        (
            "CREATE TABLE w (v INT); !INSERT INTO w VALUES (1), (2); INSERT INTO w VALUES (1), (3); "
            "DELETE FROM w WHERE v = 3; +UPDATE w SET v = 4 WHERE v = 2; +DELETE FROM w WHERE v = 4"
        ),
    ]

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "5s", engine=ENGINE)
cluster.follow(place)


def commit(database, step):
    return cluster.commit(f"USE {database}; " + step.lstrip("!+").replace("&", ";").replace("@", database))


def contents(of, member, database):
    tables = of.sql("SHOW TABLES", member=member, database=database)
    return {name: sorted(of.sql(f"SELECT * FROM {name}", member=member, database=database)) for (name,) in tables}


for number, shape in enumerate(SHAPES):
    for database in (f"real{number}", f"twin{number}"):
        cluster.sql(f"CREATE DATABASE {database}", f"USE {database}", *START.split("; "))
    for step in shape.split("; "):
        if step[0] not in "!+":
            commit(f"twin{number}", step)
cluster.backup(place)
primary, replicas = cluster.roles()
for member in replicas:
    cluster.kill(f"m{member}/store")
marked = []
for number, shape in enumerate(SHAPES):
    steps = [(step, commit(f"real{number}", step)) for step in shape.split("; ")]
    marked.append([position for step, position in steps if step[0] in "!+"])
results = {int(it) + 1 for it in re.findall(r'"of":(\d+)', cluster.must("tail"))}

for shape, positions in zip(SHAPES, marked, strict=True):
    expected = [position - (position in results) for position in positions]
    void = ("dispute", "void", expected[0], "--without-dispute", "--yes")
    if len(expected) > 1 and "!INSERT" not in shape and "nothing was changed" not in (said := cluster.synod(*void)):
        verdict(True, f"{shape}: it is voided without its dependents: {said[-200:]}")
    said = cluster.must(*void, "--with-dependents")
    if (voided := [int(it) for it in re.findall(r"at position (\d+) is void", said)]) != expected:
        verdict(True, f"{shape}: {voided} are void, and not {expected}")

cluster.start(*replicas, parts=["store"])
if not wait(lambda: all(map(cluster.role, cluster.members)) and cluster.sql("SELECT 1"), 180):
    verdict(True, "the members do not serve: " + cluster.synod("status"))
cluster.wait_for_the_archive()
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(place)
need(status == 0, said)
for of, member in [(cluster, member) for member in cluster.members] + [(restored.up(), 1)]:
    for number, shape in enumerate(SHAPES):
        real, twin = (contents(of, member, f"{name}{number}") for name in ("real", "twin"))
        if real != twin:
            verdict(True, f"{shape}: member {member} of {of.dir} holds {real}, and not {twin}")
verdict(False, f"each of {len(SHAPES)} voids took just its dependents")
