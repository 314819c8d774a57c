"""`backup prune` drops the only confirmed backup if its trial runs out of scratch space, and `restore` then refuses everything.

Steps, on the row store with the archiver running: back up, and prune as every day. Fill a work table and drop it. Take a backup
with `--no-compare`. Run `prune --keep 1` with a `--scratch` that has room for many copies of either backup.
Expected: it "drops nothing if that fails, or if they cannot be compared" (operating/backups.md).
Happens: any failure of the older backup's replay counts as that backup's fault, so it is dropped, and nothing bears the other out.
With `control` the scratch disk is large.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s", engine="rowstore")
cluster.follow(place)
cluster.sql(*ACCOUNTS.split("; "))
cluster.backup(place)
cluster.wait_for_the_archive()
succeed(synod("backup", "prune", "--from", place, "--keep", 1))
cluster.sql("CREATE TABLE work (id INT PRIMARY KEY, body VARCHAR(8000))")
for start in range(0, 20_000, 200):
    rows = (f"({start + it}, '{os.urandom(4000).hex()}')" for it in range(200))
    cluster.sql("INSERT INTO work VALUES " + ", ".join(rows))
cluster.sql("DROP TABLE work")
size = lambda member: int(command("du", "-sm", f"{cluster.dir}/m{member}/store/engine")[1].split()[-2])
wait_for("the table's files to go", lambda: all(size(it) < 10 for it in cluster.replicas()), 120)
cluster.must("backup", "create", "--to", place, "--no-compare")
cluster.wait_for_the_archive()
cluster.remove()
succeed(Cluster("before", PORT + 50).restore(place))

scratch = small_disk("scratch", "900M" if CONTROL else "30M")
pruned, claim = synod(
    "backup", "prune", "--from", place, "--keep", 1, "--scratch", scratch, "--set=store.memory=128MiB"
)
print(claim)
status, said = Cluster("after", PORT + 50).restore(place)
verdict(status, f"prune (status {pruned}): {claim.splitlines()[-1]} restore (status {status}): {said.splitlines()[-1]}")
