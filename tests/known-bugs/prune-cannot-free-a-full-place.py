"""The archiver fills the place's disk. `prune` must write the catalog before it deletes anything, so it cannot make
room.
"""

import os
import time

from lib import CONTROL, WORK, Cluster, need, read, small_disk, synod, verdict

small_disk("place", "6m")
cluster = Cluster().create(engine="rowstore", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, memo VARCHAR(2000))")
archiver = cluster.follow("place")
rows = iter(range(10**9))
pay = lambda count: cluster.sql(
    "INSERT INTO t VALUES " + ", ".join(f"({next(rows)}, '{os.urandom(500).hex()}')" for _ in range(count))
)
pay(500)
cluster.backup("place")
pay(1)
cluster.backup("place")
deadline = time.time() + 60
while not CONTROL and "No space left" not in read(f"{WORK}/follow.out"):
    need(time.time() < deadline, "the disk did not fill")
    disk = os.statvfs(f"{WORK}/place")
    pay(max(1, min(200, disk.f_bavail * disk.f_frsize // 4000)))
    time.sleep(0.15)
time.sleep(1)
status, said = synod("backup", "prune", "--from", "place", "--keep", "1")
archiver.kill()
archiver.wait()
verdict(status != 0, f"prune exited with {status}: {said.splitlines()[-1].replace(WORK, '.')[:230]}")
