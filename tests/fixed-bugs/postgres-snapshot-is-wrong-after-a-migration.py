"""On PostgreSQL, a snapshot from before a migration shows a sum that the table never had, with no error.

Each migration keeps the sum at 400 in every committed state, but for `child`, after which it is 200.

  column    a column is added, filled, and takes the old one's name
  split     rows move from the default partition into a new one
  view      the table is replaced by a view of a new table
  redefined a view is replaced by one of a new table
  bounds    a partition is attached anew with narrower bounds, and rows move into a new one
  child     the last child is dropped, and the parent is analyzed
  own       the table is rewritten, and the snapshot's transaction then grants a right on it

Expected: 400, or an error. In the control the snapshot reads before the migration.

More cases: split, view, child, own, redefined, bounds
"""

import sys

import psycopg
from lib import CONTROL, verdict
from pgkit import Pg

PLAIN = "CREATE TABLE t (id int, balance int)"
ROWS = "INSERT INTO t SELECT generate_series(1, 4), 100"
MOVE = "WITH moved AS (DELETE FROM t WHERE id > 2 RETURNING *) INSERT INTO part TABLE moved"
ATTACH = (
    "ALTER TABLE t ATTACH PARTITION rest FOR VALUES IN (1, 2); ALTER TABLE t ATTACH PARTITION part FOR VALUES IN (3, 4)"
)
CASES = {
    "column": [
        f"{PLAIN}; {ROWS}",
        "ALTER TABLE t ADD wide bigint",
        "UPDATE t SET wide = balance",
        "ALTER TABLE t DROP balance; ALTER TABLE t RENAME wide TO balance",
    ],
    "split": [
        f"{PLAIN} PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF t DEFAULT; {ROWS}",
        f"CREATE TABLE part (LIKE t); {MOVE}; ALTER TABLE t ATTACH PARTITION part FOR VALUES IN (3, 4)",
    ],
    "view": [f"{PLAIN}; {ROWS}", "CREATE TABLE newer AS TABLE t; DROP TABLE t; CREATE VIEW t AS TABLE newer"],
    "redefined": [
        "CREATE TABLE old AS SELECT generate_series(1, 4) id, 100 balance; CREATE VIEW t AS TABLE old",
        "CREATE TABLE newer AS TABLE old; CREATE OR REPLACE VIEW t AS TABLE newer",
    ],
    "bounds": [
        f"{PLAIN} PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF t FOR VALUES IN (1, 2, 3, 4); {ROWS}",
        f"CREATE TABLE part (LIKE t); {MOVE}; ALTER TABLE t DETACH PARTITION rest; {ATTACH}",
    ],
    "child": [f"{PLAIN}; {ROWS}; CREATE TABLE part () INHERITS (t); {MOVE}", "DROP TABLE part", "ANALYZE t"],
    "own": [f"{PLAIN}; {ROWS}", "ALTER TABLE t ALTER balance TYPE bigint"],
}
case = next((it for it in CASES if it in sys.argv), "column")
cluster, found = Pg().create(), {}
cluster.sql("CREATE TABLE other (id int)", CASES[case][0])
members = [cluster.roles()[0]] if case == "own" else cluster.members
sessions = {member: cluster.connect(member, options="-c synod.strong_reads=on") for member in members}
for session in sessions.values():
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other")
if not CONTROL:
    cluster.sql(*CASES[case][1:])
for member, session in sessions.items():
    cluster.catch_up(member)
    try:
        if case == "own":
            session.execute("GRANT SELECT ON t TO PUBLIC")
        found[member] = session.execute("SELECT sum(balance) FROM t WHERE id <= 2").fetchone()[0] or 0
        found[member] += session.execute("SELECT sum(balance) FROM t WHERE id IN (3, 4)").fetchone()[0] or 0
    except psycopg.Error as error:
        found[member] = error.sqlstate
verdict(set(found.values()) - {400, "40001"}, f"the members' sums are {found}")
