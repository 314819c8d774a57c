"""After `synod backup prune`, `synod restore` refuses every position, while `verify` still calls them restorable.

Steps: with the archiver running, take a backup, which is confirmed, and prune as every day. Pay. Take one with `--no-compare`, as
the changelog advises while no second member serves; a `create` that fails or is killed in its comparison leaves the same.
Run `prune --keep 1`, `verify` and `restore`.
Expected: what was restored before the prune is restored after it (operating/backups.md: they "restore any position from the oldest
backup on", and `verify` "says which positions are restorable").
Happens: prune deletes the confirmed backup that bore the new one out, and leaves that `unconfirmed`. So `restore` refuses it.
With `control` the second backup is compared.
"""

from lib import ACCOUNTS, CONTROL, PORT, WORK, Cluster, succeed, synod, verdict

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s", engine="rowstore")
cluster.follow(place)
cluster.sql(*ACCOUNTS.split("; "))
cluster.backup(place)
cluster.wait_for_the_archive()
succeed(synod("backup", "prune", "--from", place, "--keep", 1))
cluster.sql("UPDATE account SET balance = 90 WHERE id = 1")
cluster.must("backup", "create", "--to", place, *([] if CONTROL else ["--no-compare"]))
cluster.sql("UPDATE account SET balance = 80 WHERE id = 1")
cluster.wait_for_the_archive()
succeed(Cluster("before", PORT + 50).restore(place))

synod("backup", "prune", "--from", place, "--keep", 1)
verified, claim = synod("backup", "verify", "--from", place)
status, said = Cluster("after", PORT + 50).restore(place)
verdict(
    status, f"verify (status {verified}): {claim.splitlines()[-1]} restore (status {status}): {said.splitlines()[-1]}"
)
