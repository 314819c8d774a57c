"""One rotten byte in an old backup stops every `backup prune`, unless the scratch disk has `store.memory` to spare.

Steps, on MariaDB with the archiver running: back up, prune, and back up twice more. A byte of the oldest rots. Run `prune --keep 1`
with the room that operating/backups.md asks for: one copy of the rows, and a quarter of `store.memory`.
Expected: the oldest goes, since its checksum shows that it is damaged, and the other two agree.
Happens: it is taken for one that may have lacked room, and the next is not asked. With `control` the scratch disk is larger.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s", members=1)
cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE day (id INT PRIMARY KEY)")
cluster.backup(place)
oldest = max(filter(os.path.isfile, glob.glob(f"{place}/backups/**", recursive=True)), key=os.path.getsize)
cluster.wait_for_the_archive()
scratch = small_disk("scratch", (3000 if CONTROL else 1000) << 20)
prune = ("backup", "prune", "--from", place, "--keep", 1, "--scratch", scratch, "--set", "store.memory=1GiB")
succeed(synod(*prune))
for day in range(2):
    cluster.sql(f"INSERT INTO day VALUES ({day})")
    cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()
with open(oldest, "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 1000)[0] ^ 1]), 1000)

status, said = synod(*prune)
verdict(status, f"prune exits with {status}: {said[-500:]}")
