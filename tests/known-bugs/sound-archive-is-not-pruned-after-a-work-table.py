"""A sound archive cannot be pruned with the documented room, if the rows were much larger for a while since its oldest backup.

It is played on request.
Steps, on MariaDB with the archiver running: back up and prune. Fill a work table and drop it. Back up twice, and `prune --keep 1`.
Expected: it prunes, with "room for one copy of the rows" and a quarter of `store.memory` (operating/backups.md).
Happens: the replay of the oldest runs out of room, and no later backup of that member may stand in.
With `control` the scratch disk is large.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s", members=1)
cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE day (id INT PRIMARY KEY)")
cluster.backup(place)
cluster.wait_for_the_archive()
succeed(synod("backup", "prune", "--from", place, "--keep", 1))
cluster.sql("CREATE TABLE work (id INT PRIMARY KEY, a CHAR(255), b CHAR(255), c CHAR(255)) CHARSET latin1")
for start in range(0, 210_000, 30_000):
    cluster.sql(f"INSERT INTO work SELECT seq + {start}, '', '', '' FROM seq_1_to_30000")
cluster.sql("DROP TABLE work")
for day in range(2):
    cluster.sql(f"INSERT INTO day VALUES ({day})")
    cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()

sizes = [it["bytes"] for it in json.loads(succeed(synod("backup", "list", "--from", place, "--json")))["backups"]]
scratch = small_disk("scratch", max(sizes) + ((700 if CONTROL else 150) << 20))
trial = ("--from", place, "--scratch", scratch, "--set", "store.memory=128MiB")
pruned, claim = synod("backup", "prune", "--keep", 1, *trial)
verdict(pruned, f"prune exits with {pruned}: {claim.splitlines()[-1]}")
