"""On PostgreSQL, a restore gives a database that was made with `STRATEGY FILE_COPY` the later rows of its template.

Steps: fill and vacuum `books`, let a checkpoint pass, and take a backup. Keep a copy with `CREATE DATABASE january TEMPLATE books STRATEGY
FILE_COPY`, and then `TRUNCATE` the table in `books`. Restore all that the place holds, and read `january`.
In the case `during`, the two statements run while the replica is making the backup, and a checkpoint follows them.
Expected: `january` has its 50,000 rows, as on every member (operating/backups.md, "Restoring").
Happens: `create`, `verify` and `restore` succeed, and the rows are gone. The copy is replayed on files that are newer than it.
With `control` the copy is made with `STRATEGY WAL_LOG`.

More cases: during
"""

import glob
import sys

import psycopg
from copier import begin_backup, slowed
from lib import CONTROL, PORT, WORK, need, read, synod, verdict, wait
from postgres import Postgres


def sql_in(cluster, database, sql):
    with psycopg.connect(
        host="127.0.0.1", port=cluster.port, dbname=database, user="u", password="p", autocommit=True
    ) as session:
        result = session.execute(sql)
        return result.description and result.fetchone()[0]


def close_the_month():
    try:
        sql_in(cluster, "d", f"CREATE DATABASE january TEMPLATE books STRATEGY {'WAL_LOG' if CONTROL else 'FILE_COPY'}")
    except psycopg.errors.FeatureNotSupported as error:
        verdict(False, f"it is refused: {error}")
    sql_in(cluster, "books", "TRUNCATE payment")


place = f"{WORK}/place"
cluster = Postgres().create("--lease", "3s")
cluster.follow(place)
cluster.sql("CREATE DATABASE books")
sql_in(cluster, "books", "CREATE TABLE payment AS SELECT id, repeat('x', 1000) FROM generate_series(1, 50000) id")
sql_in(cluster, "books", "VACUUM payment")
cluster.sql("CHECKPOINT", **cluster.superuser())
if "during" in sys.argv[3:]:
    create, member, pid = begin_backup(cluster, place)
    need(
        wait(lambda: glob.glob(f"{cluster.dir}/m{member}/store/outgoing/*/*/data/backup_label"), 60, 0.001),
        "no copy was begun",
    )
    with slowed(pid, 0.3):
        close_the_month()
        cluster.sql("CHECKPOINT", **cluster.superuser())
        cluster.sql(f"SELECT synod_wait({cluster.head()}, 30000)", member=member)
    need(create.wait(120) == 0, read(f"{WORK}/create.out"))
else:
    cluster.backup(place)
    close_the_month()
need(sql_in(cluster, "january", "SELECT COUNT(*) FROM payment") == 50000, "the copy is wrong from the start")
cluster.wait_for_the_archive()

verified, _ = synod("backup", "verify", "--from", place)
restored = Postgres("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
if status:
    verdict(True, f"the place cannot be restored: {said[-400:]}")
try:
    found = sql_in(restored.up(), "january", "SELECT COUNT(*) FROM payment")
except psycopg.Error as error:
    found = error
verdict(
    found != 50000,
    f"verify has ended with {verified} and restore with 0; of january's 50,000 payments there are: {found}",
)
