"""`restore` and the daily `verify` pass a backup that lacks a payment, though the place has a right backup and the log from it.

Steps, on MariaDB with the archiver running: back up. Pay, and let the disk of the replica that backups come from lose that
write. Back up twice more. Run `verify --last 2`, `prune` and `restore`.
Expected: the three go by one rule, so the restore has the payment or is refused (operating/backups.md, "A second witness").
Happens: `prune` asks the oldest witness, and refuses. `restore` asks the newest, which is a copy of the same files.
With `control` there is only one wrong backup.
"""

from lib import *
from lostwrite import PAID, balances, pay

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE day (id INT PRIMARY KEY)")
cluster.backup(place)
pay(cluster, is_lost=True)
for day in range(1 if CONTROL else 2):
    cluster.sql(f"INSERT INTO day VALUES ({day})")
    cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()

verified, claim = synod("backup", "verify", "--from", place, "--last", 2)
pruned, _ = synod("backup", "prune", "--from", place, "--keep", 1)
restored = Cluster("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
print(claim, said, sep="\n")
found = PAID if status else balances(restored.up())
verdict(
    found != PAID,
    f"verify exits with {verified}, prune with {pruned} and restore with {status}; it gives {status or found}",
)
