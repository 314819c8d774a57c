"""`backup prune` drops the log from the founding, the only right copy, if its replay runs out of room and two backups share a fault.

Steps, on MariaDB with the archiver running: fill a work table and drop it. Pay, and let the disk of the replica that backups come
from lose that write. Back up twice. Run `prune --keep 1` with room for more than any backup.
Expected: a copy of the same member's files does not stand in for a witness that lacked room, as it does not for an older backup.
Happens: the log counts as silent, and the older backup agrees, which is a copy of the same files. The payment is gone for good.
With `control` the scratch disk is large.
"""

from lib import *
from lostwrite import PAID, balances, pay

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE day (id INT PRIMARY KEY)")
cluster.sql("CREATE TABLE work (id INT PRIMARY KEY, a CHAR(255), b CHAR(255), c CHAR(255)) CHARSET latin1")
for start in range(0, 210_000, 30_000):
    cluster.sql(f"INSERT INTO work SELECT seq + {start}, '', '', '' FROM seq_1_to_30000")
cluster.sql("DROP TABLE work")
pay(cluster, is_lost=True)
for day in range(2):
    cluster.sql(f"INSERT INTO day VALUES ({day})")
    cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()

sizes = [it["bytes"] for it in json.loads(succeed(synod("backup", "list", "--from", place, "--json")))["backups"]]
scratch = small_disk("scratch", max(sizes) + ((700 if CONTROL else 150) << 20))
trial = ("--from", place, "--scratch", scratch, "--set", "store.memory=128MiB")
pruned, claim = synod("backup", "prune", "--keep", 1, *trial)
restored = Cluster("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
print(sizes, claim, synod("backup", "list", "--from", place)[1], said, sep="\n")
found = PAID if status else balances(restored.up())
verdict(found != PAID, f"prune exits with {pruned}, and restore with {status}; it gives {status or found}")
