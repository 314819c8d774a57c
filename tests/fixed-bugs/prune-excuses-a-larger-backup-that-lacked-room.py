"""`backup prune` drops the only right backup if the scratch disk holds its files, but not a server that runs on them.

Steps, on MariaDB with the archiver running: back up, and prune as every day. Drop a large table. Pay, let the disk of the replica
that backups come from lose that write, and back up. Run `prune --keep 1` with ample room for the one that stays.
Expected: it "drops nothing if that fails, or if they cannot be compared" (operating/backups.md).
Happens: the older backup fails for want of room with no log too, and so counts as damaged. The payment is gone for good.
With `control` the scratch disk is large.
"""

from lib import *
from lostwrite import PAID, balances, pay

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE old (id INT PRIMARY KEY, a CHAR(255), b CHAR(255), c CHAR(255)) CHARSET latin1")
for start in range(0, 180_000, 30_000):
    cluster.sql(f"INSERT INTO old SELECT seq + {start}, '', '', '' FROM seq_1_to_30000")
cluster.backup(place)
cluster.wait_for_the_archive()
succeed(synod("backup", "prune", "--from", place, "--keep", 1))
cluster.sql("DROP TABLE old")
pay(cluster, is_lost=True)
cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()

sizes = [it["bytes"] for it in json.loads(succeed(synod("backup", "list", "--from", place, "--json")))["backups"]]
scratch = small_disk("scratch", max(sizes) + ((500 if CONTROL else 5) << 20))
trial = ("--from", place, "--scratch", scratch, "--set", "store.memory=128MiB")
pruned, claim = synod("backup", "prune", "--keep", 1, *trial)
restored = Cluster("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
print(sizes, claim, said, sep="\n")
found = PAID if status else balances(restored.up())
verdict(found != PAID, f"prune exits with {pruned}, and restore with {status}; it gives {status or found}")
