"""A sound first backup whose member was rebuilt fails `verify`, `prune` and `restore`, though the whole log is there and agrees.

Steps, on the row store with the archiver running: back up with `--no-compare`. That member loses its rows and is rebuilt, so the
backup becomes suspect. Run `verify`, `prune` and `restore`.
Expected: the restore gives the rows, from the backup or from the log alone, as it would if the backup were wrong (backups.md).
Happens: the log's consent counts as silence, and all three fail. The row store has no accounts in which they could differ.
With `control` the member keeps its rows. With `mariadb` it runs there.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s", engine="mariadb" if "mariadb" in sys.argv else "rowstore")
cluster.follow(place)
cluster.sql(*ACCOUNTS.split("; "))
cluster.must("backup", "create", "--to", place, "--no-compare")
if not CONTROL:
    member = cluster.replicas()[0]
    cluster.lose_rows(member)
    cluster.up()
    wait_for("a suspect backup", lambda: "suspect" in synod("backup", "list", "--from", place)[1], 120)
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
cluster.wait_for_the_archive()
cluster.remove()

verified, _ = synod("backup", "verify", "--from", place)
restored = Cluster("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
pruned, _ = synod("backup", "prune", "--from", place, "--keep-for", "7d")
found = said[-300:] if status else restored.up().sql("SELECT balance FROM account WHERE id = 1")
verdict(found != ((70,),), f"verify exits with {verified}, prune with {pruned} and restore with {status}: {found}")
