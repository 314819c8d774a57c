"""On SIGTERM an archiver that is far behind gives up after 10 s, and exits with 0. Here it is behind since its place is
slow.
"""

from lib import CONTROL, WORK, Cluster, slow_disk, slow_down, verdict

cluster = Cluster().create(engine="rowstore", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
archiver = cluster.follow("place", env=slow_disk(0 if CONTROL else 12_000))
slow_down(f"{WORK}/place")
cluster.sql("INSERT INTO t VALUES (1)")
position = cluster.commit("INSERT INTO t VALUES (2)")
archiver.terminate()
status, archived = archiver.wait(200), cluster.status()["archives"][0]["archived"]
verdict(status == 0 and archived < position, f"it exited with {status}, at position {archived} of {position}")
