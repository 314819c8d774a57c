"""On PostgreSQL, `verify` passes a position whose restore never ends, if a prepared transaction there has altered the user.

Steps: back up. As the cluster's user, change the own password in a transaction, and prepare that. Pay. Verify, and restore.
Expected: what `verify` calls restorable is restored (operating/backups.md), or the restore says what is in its way.
Happens: the restore's `ALTER ROLE` waits for that transaction for ever, and says nothing. `verify` leaves that step out.
With `control` the transaction is committed first.
"""

from lib import CONTROL, PORT, WORK, synod, verdict, write
from postgres import Postgres

place, options = f"{WORK}/place", f"{WORK}/options.conf"
write(options, "max_prepared_transactions = 10\n")
given = f"--set=postgres.options_file={options}"
cluster = Postgres().create("--lease", "3s", members=1, postgres__options_file=options)
cluster.follow(place)
cluster.backup(place)
cluster.sql("BEGIN", "ALTER ROLE u PASSWORD 'p'", "PREPARE TRANSACTION 'open'")
if CONTROL:
    cluster.sql("COMMIT PREPARED 'open'")
cluster.sql("CREATE TABLE payment AS SELECT 1 AS id")
cluster.wait_for_the_archive()
cluster.remove()

verified, _ = synod("backup", "verify", "--from", place, given)
restored = Postgres("r", PORT + 50)
status, said = restored.command("restore", "--from", place, "--members", 1, *restored.LOGIN, given, timeout=60)
is_explained = status == 1 and "name another --user" in said and "PASSWORD" not in said
verdict(status and not is_explained, f"verify exits with {verified}; restore (status {status}): {said[-300:]}")
