"""Nothing that was never chosen reaches a primary's disk, even if no commit waits and so holds the page back.

The primary's store and log node are frozen, and its server is left to clients that commit nothing. Then a checkpoint begins.
No file of the data directory may change, but for a few. In the first case transactions roll back. With `locks` they only share row
locks, and with `evictions` they use up so many numbers that the server writes pages out by itself.

More cases: locks, evictions
"""

import re
import signal
import sys
import time
from pathlib import Path

from lib import need, verdict, wait_for
from pgcommits import Background
from pgkit import Pg

MAY_CHANGE = {
    r"pg_wal/.*": "chosen records may still be on their way there, and each start cuts off the start of any other",
    r".*/pg_internal\.init.*": "each start removes this cache",
    r"pg_logical/replorigin_checkpoint.*": "the server flushes the WAL for it",
    r".*pgsql_tmp.*|.*synod.*": "they are temporary, or the store's own",
}
SHARE = "BEGIN; SELECT FROM t FOR SHARE"
FAILING = "BEGIN INSERT INTO t VALUES (0); RAISE 'no'; EXCEPTION WHEN raise_exception THEN END"
SHAPES = {
    "aborts": [
        "BEGIN; INSERT INTO t VALUES (0); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; ROLLBACK;" * 9,
        "CHECKPOINT",
    ],
    "locks": [SHARE, SHARE, SHARE, "CHECKPOINT"],
    "evictions": [f"DO $$BEGIN FOR n IN 1..80000 LOOP {FAILING}; END LOOP; PERFORM pg_sleep(99); END$$"],
}
shape = next((SHAPES[it] for it in sys.argv[3:] if it in SHAPES), SHAPES["aborts"])

cluster = Pg().create(conf="autovacuum = off\nwal_buffers = 64MB\ntrack_commit_timestamp = on")
cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 10) id", "VACUUM FREEZE t")
old, others = cluster.roles()
data = Path(cluster.data(old))


def files():
    """A table may grow by blank pages, which hold nothing."""
    names = (str(it.relative_to(data)) for it in data.rglob("*") if it.is_file())
    return {it: (data / it).read_bytes().rstrip(b"\0") for it in names if not re.fullmatch("|".join(MAY_CHANGE), it)}


sessions = [cluster.connect(old, **cluster.superuser()) for _ in shape]
# After this no reader finds a hint to set.
for database in ("template1", "postgres", "d"):
    cluster.admin("VACUUM FREEZE", "VACUUM FREEZE", dbname=database)
cluster.checkpoint_all()
need(cluster.roles()[0] == old, "the primary has moved")
for part in ("store", "log"):
    cluster.send(f"m{old}/{part}", signal.SIGSTOP)
before, requests = files(), []
for session, sql in zip(sessions, shape, strict=True):
    requests.append(Background(lambda session=session, sql=sql: session.execute(sql)))
    time.sleep(0.3)
wait_for("a new primary", lambda: "primary" in map(cluster.role, others))
time.sleep(2)
need(not requests[-1].answer, f"the last request has ended: {requests[-1].result}")
changed = sorted({name for name, content in before.items() ^ files().items() if content})

for part in ("store", "log"):
    cluster.send(f"m{old}/{part}", signal.SIGCONT)
cluster.roles()
cluster.sql("INSERT INTO t VALUES (11)")
rows = cluster.strong("SELECT count(*) FROM t", old)
verdict(
    changed or rows != [(11,)] or cluster.gave_up(), f"changed files: {changed}; it counts {rows}; {cluster.gave_up()}"
)
