"""`backup prune` drops the only right copy if the scratch disk is too small to compare with it, and `verify` passes.

Steps, on MariaDB: with the archiver running, pay, and let a replica's disk lose that write. Take the first backup, which lacks
the payment. Run `verify` and `prune` with a `--scratch` that has the room that the manual asks for: one copy of the rows, and more.
Expected: `verify` "exits with 1 if anything is wrong or could not be compared", and `prune` "drops nothing if that fails, or if
they cannot be compared" (operating/backups.md).
Happens: the replay of the log needs room for a second copy. Its failure is only a warning. The log, from which a restore had the
payment until then, is deleted.
With `control` the scratch disk is large.
"""

from lib import *
from lostwrite import PAID, balances, pay

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
archiver = cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE TABLE bulk (id INT PRIMARY KEY, a CHAR(255), b CHAR(255), c CHAR(255)) CHARSET latin1")
for start in range(0, 150_000, 30_000):
    cluster.sql(f"INSERT INTO bulk SELECT seq + {start}, '', '', '' FROM seq_1_to_30000")
pay(cluster, is_lost=True)
cluster.must("backup", "create", "--to", place)
cluster.wait_for_the_archive()
archiver.terminate()
archiver.wait()
cluster.remove()


def restore(name):
    restored = Cluster(name, PORT + 50)
    status, said = restored.restore(place, "--lease", "3s")
    found = said[-200:] if status else balances(restored.up())
    restored.remove()
    return found


need((before := restore("before")) == PAID, f"the restore gives {before} even before the prune")
size = json.loads(succeed(synod("backup", "list", "--from", place, "--json")))["backups"][0]["bytes"]
scratch = small_disk("scratch", int(size * (4 if CONTROL else 1.9)))
trial = ("--from", place, "--scratch", scratch, "--set", "store.memory=128MiB")
verified, pruned = synod("backup", "verify", *trial), synod("backup", "prune", "--keep-for", "7d", *trial)
print(size, verified[1], pruned[1], sep="\n")
after = restore("after")
verdict(
    after != PAID,
    f"verify exits with {verified[0]}, and prune with {pruned[0]}; a restore gave {before} before, and gives {after} now",
)
