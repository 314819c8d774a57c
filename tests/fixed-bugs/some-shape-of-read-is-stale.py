"""On MariaDB, no shape of strong read misses a commit that was acknowledged before it was sent.

A replica's log node is frozen while a row changes from `stale` to `fresh`, and until the reads have been sent. In the case `schema`
routines are replaced and a table is made. In the case `deposed` the sessions are on a primary that has been replaced meanwhile.

Expected: `fresh`, or an error that asks for another try. The control freezes nothing.

More cases: schema, deposed
"""

from lib import *
from shapes import OPENINGS, OTHER, ask_all, ready
from wire import error_of

READS = [
    "SELECT v FROM t",
    "SELECT v FROM t WHERE id = 1 LOCK IN SHARE MODE",
    "SELECT look()",
    "CALL tell()",
    "SET @v = (SELECT v FROM t); SELECT @v",
    "BEGIN NOT ATOMIC SELECT v FROM t; END",
    "HANDLER t OPEN; HANDLER t READ FIRST",
    "SELECT 1; EXECUTE IMMEDIATE 'SELECT v FROM t'",
    "COMMIT; SELECT v FROM t",
    "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT v FROM t",
]
OF_SCHEMA = [
    "SELECT word()",
    "CALL say()",
    "SELECT 1; SHOW WARNINGS; SAVEPOINT s; UNLOCK TABLES; CALL say()",
    "SET wsrep_sync_wait = 0; DO word(); SET wsrep_sync_wait = DEFAULT; CALL say()",
    "SET wsrep_sync_wait = 0; SET STATEMENT wsrep_sync_wait = 15 FOR CALL say()",
    "CREATE TEMPORARY TABLE own LIKE fresh; SELECT 'fresh'",
    "SHOW TABLES",
    "SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'd'",
]


def routines(word):
    return [
        f"CREATE OR REPLACE FUNCTION word() RETURNS TEXT RETURN '{word}'",
        f"CREATE OR REPLACE PROCEDURE say() SELECT '{word}'",
    ]


is_deposed = "deposed" in sys.argv
cluster = Cluster().create("--lease", "3s" if is_deposed else "10s")
cluster.sql(
    f"{OTHER}; INSERT other VALUES (0); CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT t VALUES (1, 'stale')",
    "CREATE FUNCTION look() RETURNS TEXT RETURN (SELECT v FROM t)",
    "CREATE PROCEDURE tell() SELECT v FROM t",
    *routines("stale"),
)
primary, others = cluster.roles()
member, change = primary if is_deposed else others[0], ["UPDATE t SET v = 'fresh'"]
if "schema" in sys.argv:
    openings = [f"CALL say(); DO word(); {it}" for it in OPENINGS[:3]]
    shapes = ready(cluster.port + member, OF_SCHEMA, openings, ["REPEATABLE READ"])
    change = [*routines("fresh"), "CREATE TABLE fresh (id INT PRIMARY KEY)"]
else:
    has_written = ["BEGIN; INSERT other VALUES (CONNECTION_ID())"] * is_deposed
    shapes = ready(cluster.port + member, READS, has_written + OPENINGS)
parts = [] if CONTROL else ["store", "log"] if is_deposed else ["log"]
for part in parts:
    cluster.send(f"m{member}/{part}", signal.SIGSTOP)
if "store" in parts:
    primary = wait_for("a successor", lambda: next((it for it in others if cluster.role(it) == "primary"), None))
cluster.sql(*change, member=primary)
answers = ask_all(shapes)
for part in parts:
    time.sleep(0.5)
    cluster.send(f"m{member}/{part}", signal.SIGCONT)
answers = dict(answers)
fresh = [name for name, answer in answers.items() if "('fresh',)" in str(answer) or ", 'fresh')" in str(answer)]
wrong = [
    (name, answer)
    for name, answer in answers.items()
    if "stale" in str(answer) or name not in fresh and error_of(answer) not in (1040, 1205, 1213, 1290, 2013)
]
need(wrong or fresh or is_deposed, "no read was answered")
verdict(wrong, f"of {len(answers)} shapes, {len(fresh)} were fresh and {len(wrong)} wrong: {wrong[:3]}")
