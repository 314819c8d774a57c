"""A backup that lacks an acknowledged payment is confirmed, passes `backup verify`, and is restored without a word.

Steps: pay, and let one replica write the page out. Its disk loses that write: the script puts the page's previous version back.
The server still has the right page in memory, so it answers rightly throughout. Run `backup create`, `backup verify` and `restore`.
Expected: one of them fails, or the restore has the payment (operating/backups.md, "A second witness").
Happens: the backup is copied from the disk, but the comparison that confirms it reads the server's memory.
The case is `postgres`, or else `mariadb`. With `control` the write is not lost.

More cases: mariadb
"""

import sys

from lib import ACCOUNTS, CONTROL, PORT, WORK, Cluster, synod, verdict
from lostwrite import PAID, balances, pay
from postgres import Postgres

Kind, place = Cluster if "mariadb" in sys.argv[3:] else Postgres, f"{WORK}/place"
cluster = Kind().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS)
pay(cluster, is_lost=not CONTROL)

restored = Kind("r", PORT + 50)
for step in (
    lambda: cluster.command("backup", "create", "--to", place),
    lambda: cluster.wait_for_the_archive() or synod("backup", "verify", "--from", place),
    lambda: restored.restore(place, "--lease", "3s"),
):
    status, said = step()
    if status:
        verdict(False, f"it was noticed: {said[-300:]}")
found = balances(restored.up())
verdict(
    found != PAID,
    f"create, verify and restore have succeeded; the cluster has {balances(cluster)}, and the restore {found}",
)
