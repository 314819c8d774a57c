"""No restart, change of primary or restore changes any row, whatever statement has made it.

Many statements make tables and databases, and their sources are then changed. No checkpoint follows, so each start replays all of
that. The whole cluster is restarted three times, with other settings and torn maps, and the archive is restored. All must have the rows of before.
"""

from pathlib import Path

import psycopg
from lib import PORT, WORK, need, succeed, verdict
from pgkit import Pg

ROWS = "SELECT generate_series(1, 500) AS id"
FILLED = (
    "CREATE UNLOGGED TABLE {0} (id serial PRIMARY KEY, body text); INSERT INTO {0} (body) VALUES (repeat('x', 99999))"
)
STATEMENTS = [
    FILLED.format("plain"),
    f"CREATE UNLOGGED TABLE created_as AS {ROWS}",
    f"{ROWS} INTO UNLOGGED selected_into",
    f"{ROWS} INTO UNLOGGED united UNION SELECT 0",
    f"EXPLAIN ANALYZE CREATE UNLOGGED TABLE explained AS {ROWS}",
    f"EXPLAIN ANALYZE {ROWS} INTO UNLOGGED explained_into",
    f"PREPARE p AS {ROWS}; CREATE UNLOGGED TABLE executed AS EXECUTE p",
    f"PREPARE q AS {ROWS} INTO UNLOGGED prepared; EXECUTE q",
    f"CREATE TABLE altered AS {ROWS}; ALTER TABLE altered ADD b int, SET UNLOGGED",
    f"CREATE SCHEMA inner_part CREATE UNLOGGED TABLE t (id int); INSERT INTO inner_part.t {ROWS}",
    f"DO $$BEGIN {FILLED.format('in_block')}; END$$",
    f"CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'CREATE UNLOGGED TABLE in_function AS {ROWS}'; SELECT f()",
    f"""CREATE PROCEDURE again() LANGUAGE plpgsql AS $$BEGIN CREATE UNLOGGED TABLE cached AS {ROWS}; END$$;
        CALL again(); DROP TABLE cached; CALL again()""",
    f"""CREATE TABLE parent (id int) PARTITION BY LIST (id); CREATE UNLOGGED TABLE part PARTITION OF parent DEFAULT;
        INSERT INTO parent {ROWS}""",
    "CREATE UNLOGGED SEQUENCE counter",
    "CREATE SEQUENCE altered_counter; ALTER SEQUENCE altered_counter SET UNLOGGED",
    "CREATE DATABASE copy1 TEMPLATE emptied STRATEGY file_copy",
    "CREATE DATABASE copy2 WITH STRATEGY = 'File_Copy' TEMPLATE = dropped",
]
LATER = [
    "CREATE DATABASE copy3 TEMPLATE emptied STRATEGY DEFAULT",
    "DROP DATABASE dropped",
    "CREATE MATERIALIZED VIEW kept AS TABLE created_as; TRUNCATE created_as; INSERT INTO created_as VALUES (7)",
    "CLUSTER plain USING plain_pkey; ALTER TABLE altered ALTER id TYPE bigint; DELETE FROM united WHERE id > 9",
    "VACUUM united",
    "VACUUM FULL executed",
    "DO $$BEGIN FOR n IN 1..30000 LOOP INSERT INTO cached VALUES (n); COMMIT; END LOOP; END$$",
]
REFUSED = [
    f"PREPARE r AS {ROWS} INTO UNLOGGED hidden; EXPLAIN ANALYZE EXECUTE r",
    "ALTER SYSTEM SET work_mem = '5MB'",
]
USUAL = "checkpoint_timeout = 1d\n"
CHANGED = USUAL + "track_commit_timestamp = on\nwal_level = logical\nwal_compression = on"


def dump(cluster, member):
    found = {}
    cluster.catch_up(member)
    for database in ("d", "emptied", "copy1", "copy2", "copy3"):
        try:
            with cluster.connect(member, dbname=database, **cluster.superuser()) as session:
                tables = "SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'm') AND oid >= 16384"
                for (table,) in session.execute(tables).fetchall():
                    rows = f"SELECT count(*), sum(hashtext(t::text)) FROM {table} t"
                    found[database, table] = session.execute(rows).fetchone()
        except psycopg.Error as error:
            found[database, "error"] = str(error)
    return found


def compare(cluster, when):
    cluster.roles()
    for member in cluster.members:
        if changed := dict(dump(cluster, member).items() ^ expected.items()):
            verdict(True, f"after {when}, member {member} differs in {sorted(changed)}")


def tear_maps(member):
    for path in Path(cluster.data(member)).glob("base/*/*_*m"):
        if path.stat().st_size:
            with path.open("r+b") as file:
                file.seek(4096)
                file.write(b"\xff" * 4096)


cluster, place = Pg().create(conf=USUAL), f"{WORK}/place"
for template in ("emptied", "dropped"):
    cluster.sql(f"CREATE DATABASE {template}")
    cluster.sql(f"CREATE TABLE payment AS {ROWS}", "VACUUM payment", dbname=template)
cluster.checkpoint_all()
cluster.follow(place)
cluster.backup(place)
wrong = []
for statement in STATEMENTS:
    with cluster.connect() as session:
        notices = []
        session.add_notice_handler(notices.append)
        session.execute(statement)
        wrong += [] if notices else [f"no notice: {statement}"]
cluster.sql("TRUNCATE payment", dbname="emptied")
cluster.sql(*LATER)
wrong += [f"not refused: {it}" for it in REFUSED if "Synod" not in cluster.ask(it, **cluster.superuser())]
wrong += cluster.sql("SELECT 'unlogged: ' || relname FROM pg_class WHERE relpersistence = 'u'")
cluster.admin("ALTER SYSTEM RESET work_mem", "ALTER SYSTEM SET work_mem TO DEFAULT", "ALTER SYSTEM RESET ALL")
expected = dump(cluster, cluster.roles()[0])
need(expected.get(("copy2", "payment"), [0])[0] == 500, f"the rows are wrong from the start: {expected}")
cluster.wait_for_the_archive()

for restart, conf in enumerate((CHANGED, CHANGED, USUAL), 1):
    cluster.settings(conf)
    cluster.must("down")
    tear_maps(restart)
    compare(cluster.up(), f"restart {restart}")
# A base backup checks every page, and the maps' too.
cluster.backup(f"{WORK}/second")
restored = Pg("r", PORT + 50)
restored.members = (1,)
succeed(restored.restore(place, "--lease", "3s"))
compare(restored.up(), "the restore")
verdict(wrong or cluster.gave_up(), f"{len(expected)} tables have kept their rows; {wrong}; {cluster.gave_up()}")
