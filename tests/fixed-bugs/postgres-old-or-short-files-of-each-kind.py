"""Each kind of a PostgreSQL member's files gets an old page, is put back whole, is cut short, is blanked and is removed.

That happens while the member is down, and while it runs as the primary with a cold cache. It then reads and writes there.

Expected: no member ever gives the answer from before the last change, and the harmed one is rebuilt.
The control harms nothing. The first case is a table.

More cases: index, built-index, toast, sequence, catalog, visibility-map, xact, multixact
"""

import contextlib
import os
import sys
from pathlib import Path

from lib import CONTROL, SetupFailed, need, verdict, wait_for
from pgkit import Pg
from pgscene import data_directory, restart_point_everywhere, strong_read

PAGE = 8192
TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int, memo text); INSERT INTO t SELECT generate_series(1, 1000), 100"
BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off; "
OF_TABLE = "SELECT pg_relation_filepath('t')"
PAY, TOTAL, OTHER_ROW = (
    "UPDATE t SET n = 70 WHERE id = 1000",
    "SELECT sum(n) FROM t",
    "UPDATE t SET n = n WHERE id = 999",
)
# The file, what comes before the old version, the change, a read that shows it, and a write beside it.
KINDS = {
    "table": (OF_TABLE, TABLE, PAY, TOTAL, OTHER_ROW),
    "index": (
        "SELECT pg_relation_filepath('t_pkey')",
        TABLE,
        "INSERT INTO t VALUES (1001, 30)",
        BY_INDEX + "SELECT sum(n) FROM t WHERE id = 1001",
        "INSERT INTO t VALUES (1002, 0) ON CONFLICT DO NOTHING",
    ),
    # Its pages are written past the buffers, and it has no old version.
    "built-index": (
        "SELECT pg_relation_filepath('by_n')",
        f"{TABLE}; {PAY}; CREATE INDEX by_n ON t ((id + n))",
        "SELECT",
        BY_INDEX + "SELECT sum(n) FROM t WHERE id + n > 1000",
        "INSERT INTO t VALUES (2000, 0) ON CONFLICT DO NOTHING",
    ),
    "toast": (
        "SELECT pg_relation_filepath(reltoastrelid) FROM pg_class WHERE relname = 't'",
        TABLE + "; ALTER TABLE t ALTER memo SET STORAGE EXTERNAL; UPDATE t SET memo = repeat('a', 2100) WHERE id = 1",
        "UPDATE t SET memo = repeat('b', 2100) WHERE id = 1",
        "SELECT md5(memo) FROM t WHERE id = 1",
        "UPDATE t SET memo = repeat('c', 2100) WHERE id = 2",
    ),
    "sequence": (
        "SELECT pg_relation_filepath('t_id_seq')",
        "CREATE TABLE t (id serial)",
        "SELECT setval('t_id_seq', 1000)",
        "SELECT last_value >= 1000 FROM t_id_seq",
        "INSERT INTO t DEFAULT VALUES",
    ),
    "catalog": (
        "SELECT pg_relation_filepath('pg_attrdef')",
        "CREATE TABLE t (id int DEFAULT 1, n int)",
        "ALTER TABLE t ALTER id SET DEFAULT 2",
        "SELECT max(pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE adnum = 1",
        "ALTER TABLE t ALTER n SET DEFAULT 3",
    ),
    "visibility-map": (
        OF_TABLE + " || '_vm'",
        TABLE + "; VACUUM FREEZE t",
        "DELETE FROM t WHERE id = 1000",
        BY_INDEX + "SELECT count(id) FROM t WHERE id > 900",
        "UPDATE t SET n = n WHERE id = 1; VACUUM t",
    ),
    "xact": ("SELECT 'pg_xact/0000'", TABLE, PAY, TOTAL, OTHER_ROW),
    "multixact": (
        "SELECT 'pg_multixact/members/0000'",
        TABLE,
        f"BEGIN; SELECT FROM t WHERE id = 1000 FOR SHARE; SAVEPOINT s; {PAY}; COMMIT",
        TOTAL,
        OTHER_ROW,
    ),
}


def old_page(old, new):
    at = next((at for at in range(0, len(old), PAGE) if old[at : at + PAGE] != new[at : at + PAGE]), 0)
    return new[:at] + old[at : at + PAGE] + new[at + PAGE :]


HARMS = {
    "an old page": old_page,
    "an old file": lambda old, _: old,
    "a short file": lambda _, new: new[:-PAGE],
    "a blank page": lambda _, new: new[:-PAGE] + bytes(PAGE),
    "no file": None,
}
kind = next((it for it in sys.argv[3:] if it in KINDS), "table")
name_of_file, before, change, read, write = KINDS[kind]
# A vacuum or a comparison would log the page, and replay would then mend it.
cluster = Pg().create(conf="autovacuum = off", store__compare_interval="0s")
HARMED = 3


def run(script, **how):
    return cluster.sql(*script.split("; "), **how)


def answer_of(member):
    ask = lambda: run(read, member=member, options="-c synod.strong_reads=on")
    return wait_for(f"an answer of member {member}", ask, 90)


def set_the_scene():
    """The file, its old content, and the right answer. It can be repeated if the lease moves."""
    run(f"DROP TABLE IF EXISTS t; {before}")
    path = Path(data_directory(cluster, HARMED), run(name_of_file)[0][0])
    restart_point_everywhere(cluster)
    old = path.read_bytes()
    run(change)
    right = answer_of(2)
    restart_point_everywhere(cluster)
    need(kind == "built-index" or path.read_bytes() != old, "the file has not changed")
    return path, old, right


def play(harm, is_up):
    cluster.make_primary(1)
    path, old, right = wait_for("the scene", set_the_scene)

    def do_harm():
        if not CONTROL:
            os.remove(path) if harm is None else path.write_bytes(harm(old, path.read_bytes()))

    cluster.kill(f"m{HARMED}/store")
    if not is_up:
        do_harm()
    cluster.start(HARMED, parts=["store"])
    need(strong_read(cluster, HARMED, "SELECT 1", 90), "the member has not come back")
    cluster.make_primary(HARMED)
    if is_up:
        do_harm()
    # Either may be the first to meet the harm.
    answers = [answer_of(HARMED)] if not is_up else []
    with contextlib.suppress(SetupFailed):
        run(write, member=HARMED)
    wait_for("a write", lambda: run(write + "; SELECT 1"))
    return right, answers + [answer_of(member) for member in cluster.members]


for is_up in (False, True):
    for name, harm in HARMS.items():
        right, answers = play(harm, is_up)
        if any(it != right for it in answers):
            verdict(True, f"after {name} on a member that was {'up' if is_up else 'down'}: {answers}, and not {right}")
blamed, repairs = cluster.saying("the rows are damaged"), cluster.output().count("the rows are damaged")
# A map is only a hint, a built index has no old version, and a running server has the last outcomes in its memory.
due = 0 if CONTROL else {"visibility-map": 0, "built-index": 6, "xact": 5, "multixact": 5}.get(kind, 2 * len(HARMS))
verdict(set(blamed) - {HARMED} or repairs < due, f"every answer was right; {repairs} repairs of {blamed}, of {due} due")
