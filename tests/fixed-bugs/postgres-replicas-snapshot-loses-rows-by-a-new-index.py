"""A report at the readers' port takes its snapshot. Accounts are then changed, and the primary runs `CREATE INDEX`. The report must still
see all 1,000 accounts, or be cancelled. There is no fault.

The cases `concurrently`, `reindex` and `vacuum_full` run other upkeep in its place. The control leaves the upkeep out.

More cases: concurrently, reindex, vacuum_full
"""

import re
import sys

import psycopg
from lib import CONTROL, need, one_line, read, verdict, wait_for
from pgmember import Members

UPKEEP = {
    "index": "CREATE INDEX ON account (branch)",
    "concurrently": "CREATE INDEX CONCURRENTLY ON account (branch)",
    "reindex": "REINDEX TABLE CONCURRENTLY account",
    "vacuum_full": "VACUUM FULL account",
}
case = next((it for it in UPKEEP if it in sys.argv[3:]), "index")
cluster = Members().create()
# In a new database the last page of `pg_index` is nearly full. It would be pruned, which happens to cancel the report.
SIZE = "SELECT pg_relation_size('pg_index')"
size = cluster.sql(SIZE)
need(
    any(cluster.sql(f"CREATE TABLE other_{it} (id int PRIMARY KEY)", SIZE) != size for it in range(200)),
    "pg_index does not grow",
)
cluster.sql(
    "CREATE TABLE account (id int PRIMARY KEY, branch int, balance int)",
    "INSERT INTO account SELECT g, g % 100, 100 FROM generate_series(1, 100000) g",
    "DELETE FROM account WHERE branch >= 70",  # A full page would be pruned, and that does cancel the report.
    *(["CREATE INDEX ON account (branch)"] if case == "reindex" else []),
    "VACUUM ANALYZE account",
)
_, replicas = cluster.roles()
readers = int(re.search(r'read\w* = "[\d.]+:(\d+)', read(cluster.dir + "/router.toml"))[1]) - cluster.port


def on_a_replica():
    session = cluster.connect(readers)
    return session.execute("SELECT synod_role()").fetchone() == ("replica",) and session


report = wait_for("a replica at the readers' port", on_a_replica)
report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
SUM = "SELECT count(*), sum(balance), synod_position() FROM account WHERE branch = 7"
# These two would cancel a report that has used the table already.
before = report.execute("SELECT synod_position()" if case in ("vacuum_full", "reindex") else SUM).fetchone()
cluster.sql("UPDATE account SET branch = 8 WHERE branch = 7 AND id < 30000")
if not CONTROL:
    cluster.sql(UPKEEP[case])
for member in replicas:
    cluster.catch_up(member)
try:
    report.execute("SELECT count(*) FROM pg_am")  # A report goes on to other tables, and so hears of the new index.
    after = report.execute(SUM).fetchone()
except psycopg.Error as error:
    verdict(False, f"the report was cancelled: {one_line(error)}")
verdict(
    after[:2] != (1000, 100000),
    f"one snapshot gave {before}, and after `{'nothing' if CONTROL else UPKEEP[case]}` {after} (accounts, sum, position)",
)
