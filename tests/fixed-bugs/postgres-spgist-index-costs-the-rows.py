"""Inserting and vacuuming under an SP-GiST index makes sound PostgreSQL members call their rows damaged.

SP-GiST takes a free page, initializes it, which zeroes its LSN, and lets it go again if its number has the wrong parity. A buffer
that the vacuum has left dirty is then written without an LSN, and keeps the note of its earlier write.

Expected: with no fault, no member gives up its rows. The control has a B-tree.
With the case `all`, each member is the primary for one table's time, and then somebody takes a backup.

More cases: all
"""

import sys

from lib import CONTROL, WORK, need, verdict, wait
from pgmember import Members

IS_ALL = "all" in sys.argv[3:]
c = Members().create(**({} if IS_ALL else dict(store__scrub_interval="1s")))


def pages_without_lsn(path):
    with open(path, "rb") as file:
        return [page[:8] == bytes(8) for page in iter(lambda: file.read(8192), b"")]


def fill(table):
    """Ends early, once a page has lost its LSN, and says whether one has."""
    primary, _ = c.roles()
    c.sql(f"CREATE TABLE {table} (n int, code text)")
    c.sql(f"CREATE INDEX {table}_code ON {table} USING {'btree' if CONTROL else 'spgist'} (code)")
    [(file,)], before = c.sql(f"SELECT pg_relation_filepath('{table}_code')"), []
    for first in range(0, 90000, 3000):
        c.ask(f"DELETE FROM {table} WHERE n < {first - 2900}", f"VACUUM {table}")
        c.ask(f"INSERT INTO {table} SELECT n, lpad(n::text, 10, '0') FROM generate_series({first}, {first + 2999}) n")
        c.ask("CHECKPOINT", **c.superuser())
        after = wait(lambda: pages_without_lsn(f"{c.data(primary)}/{file}"), 0) or []
        if c.gave_up() or any(now > then for now, then in zip(after, before)):
            return True
        before = after
    return False


for member in c.members if IS_ALL else [c.primary()]:
    c.make_primary(member)
    need(any(fill(f"orders_{member}_{it}") or CONTROL for it in range(8)), "no page has lost its LSN")
if IS_ALL:
    c.synod("backup", "create", "--to", f"{WORK}/archive", timeout=30)
wait(lambda: len(c.gave_up()) == (3 if IS_ALL else 1), 30)
takes_writes = wait(lambda: c.ask("CREATE TABLE IF NOT EXISTS probe ()", connect_timeout=3) == [], 40)
verdict(
    c.gave_up(), f"writes {'go on' if takes_writes else 'have stopped'}; these have given up their rows: {c.gave_up()}"
)
