"""On PostgreSQL, a snapshot from before `ALTER TABLE ... TYPE` shows that table as empty, and still names its position.

With the case `truncate` the change is a `TRUNCATE` and a reload in one transaction. A stock server documents both.

Expected: the rows at that position, or an error. Happens: no rows, on every member, which is the state at no position.
The control changes a default, which rewrites nothing.

More cases: truncate
"""

import psycopg
from lib import CONTROL, MEMBERS, sys, verdict
from pgcommits import one, start

cluster = start()
LOAD = "INSERT INTO account VALUES (1, 100), (2, 100), (3, 100)"
cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance int)", LOAD)
sessions = [cluster.connect(it, options="-c synod.strong_reads=on") for it in MEMBERS]
for it in sessions:
    it.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT synod_position()")
change = f"TRUNCATE account; {LOAD}" if "truncate" in sys.argv else "ALTER TABLE account ALTER balance TYPE bigint"
cluster.sql("ALTER TABLE account ALTER balance SET DEFAULT 0" if CONTROL else change)
seen = []
for member, it in zip(MEMBERS, sessions):
    cluster.sql("SELECT 1", member=member, options="-c synod.strong_reads=on")
    try:
        seen.append((one(it, "SELECT count(*) FROM account"), one(it, "SELECT synod_position()")))
    except psycopg.Error:
        pass
verdict(
    any(count != 3 for count, _ in seen), f"the table always had 3 rows; the snapshots' counts and positions are {seen}"
)
