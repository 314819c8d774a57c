"""`synod backup prune` deletes the only right backup, and keeps one that is known to be wrong.

Steps, in a place that gets only backups: take a backup, which is confirmed. Pay. One replica's row goes wrong. `backup create`
copies that replica, finds the difference, calls the backup suspect and fails. Run it again, with the same end. Then `prune --keep 1`.
Expected: the confirmed backup stays. "If no log leads to that backup, a better one is kept too" (operating/backups.md).
Happens: the first suspect backup counts as the witness of the second, and the confirmed one is deleted.
With `control` the failed `create` is not repeated.
"""

import json

from lib import ACCOUNTS, CONTROL, WORK, Cluster, need, succeed, synod, verdict

place = f"{WORK}/place"
standings = lambda: [
    it["standing"] for it in json.loads(succeed(synod("backup", "list", "--from", place, "--json")))["backups"]
]

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
cluster.backup(place)
cluster.sql("UPDATE account SET balance = 90 WHERE id = 1")
# `create` asks the first replica that is up to date.
cluster.plant(cluster.replicas()[0], "UPDATE account SET balance = 666 WHERE id = 2")
for _ in range(1 if CONTROL else 2):
    cluster.command("backup", "create", "--to", place)
before = standings()
need(before[0] == "confirmed" and "suspect" in before, f"the backups are {before}")

status, said = synod("backup", "prune", "--from", place, "--keep", 1)
after = standings()
verdict("confirmed" not in after, f"of {before}, prune (status {status}) has left {after}: {said.splitlines()[-1]}")
