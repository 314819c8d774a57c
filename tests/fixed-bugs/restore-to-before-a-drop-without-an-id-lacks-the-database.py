"""On PostgreSQL, a restore to just before a `DROP DATABASE` still lacks the database, unless its client had taken an ID first.

Steps: fill the database `books`, back up, pay, and drop it by mistake, with no `synod_txn_id()`. Find the last transaction with
`synod tail`, as the drill does, and restore `--before` it.
Expected: `books` has all three rows, or the restore is refused (operating/backups.md, "Restoring").
Happens: the restore succeeds, and `books` is marked invalid.
With `control` the client takes an ID.
"""

import psycopg
from lib import *
from postgres import Postgres


def books(cluster):
    return psycopg.connect(host="127.0.0.1", port=cluster.port, dbname="books", user="u", password="p", autocommit=True)


place = f"{WORK}/place"
cluster = Postgres().create("--lease", "3s", members=1)
cluster.follow(place)
cluster.sql("CREATE DATABASE books")
with books(cluster) as session:
    session.execute("CREATE TABLE payment (id INT PRIMARY KEY); INSERT INTO payment VALUES (1), (2)")
    cluster.backup(place)
    session.execute("INSERT INTO payment VALUES (3)")
start = cluster.head()
with cluster.connect() as session:
    mistake = CONTROL and session.execute("SELECT synod_txn_id()").fetchone()[0]
    session.execute("DROP DATABASE books")
    (position,) = session.execute("SELECT synod_last_commit()").fetchone()
cluster.wait_for_the_archive()
print(position, tail := cluster.must("tail", "--from", start))
records = [json.loads(it) for it in tail.splitlines() if it.startswith("{")]
mistake = mistake or next(it["id"] for it in records if it["position"] == position)

restored = Postgres("r", PORT + 50)
status, said = restored.restore(place, "--before", mistake, "--lease", "3s")
if status:
    verdict(False, f"the restore was refused: {said[-300:]}")
restored.up()
try:
    with books(restored) as session:
        found = session.execute("SELECT id FROM payment ORDER BY id").fetchall()
except psycopg.Error as error:
    found = error
verdict(found != [(1,), (2,), (3,)], f"`restore --before {mistake}` succeeded, and the payments are: {found}")
