"""A restore gives wrong rows that the backup before contradicts, if a still older backup is damaged.

Steps, on MariaDB with the archiver running: back up, prune, back up. Pay, let the disk of the replica that backups come from lose that
write, and back up again. A byte of the oldest backup rots. Restore.
Expected: the restore has the payment or is refused, since the second backup and the log are sound (operating/backups.md).
Happens: only the oldest is tried as a witness. It fails, and the newest is restored with no comparison.
With `control` nothing rots.
"""

from lib import *
from lostwrite import PAID, back_up_and_prune, balances, pay, rot

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE day (id INT PRIMARY KEY)")
oldest = back_up_and_prune(cluster, place)
cluster.sql("INSERT INTO day VALUES (1)")
cluster.backup(place)
pay(cluster, is_lost=True)
cluster.sql("INSERT INTO day VALUES (2)")
cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()
if not CONTROL:
    rot(oldest)

restored = Cluster("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
print(synod("backup", "list", "--from", place)[1], said, sep="\n")
found = PAID if status else balances(restored.up())
verdict(found != PAID, f"the restore exits with {status}, and gives {said[-200:] if status else found}")
