"""On PostgreSQL, `backup verify` calls a backup restorable whose restore never ends.

Steps: put `synchronous_standby_names = '*'` in the members' `postgresql.auto.conf`. Synod overrides that, so the cluster works as before.
Take a backup, verify it, and restore it. The case `read-only` sets `default_transaction_read_only` on the replicas instead.
Expected: what `verify` calls restorable is restored (operating/backups.md).
Happens: the restore waits for ever, or in the second case fails. Its last step, which `verify` leaves out, obeys the member's
`postgresql.auto.conf`, and no option overrides that.
With `control` nothing is set.

More cases: read-only
"""

import sys

from lib import CONTROL, PORT, WORK, synod, verdict, write
from postgres import Postgres

place = f"{WORK}/place"
cluster = Postgres().create("--lease", "3s")
is_read_only = "read-only" in sys.argv[3:]
setting = "default_transaction_read_only = on" if is_read_only else "synchronous_standby_names = '*'"
for member in () if CONTROL else cluster.replicas() if is_read_only else cluster.members:
    write(cluster.file(member, "postgresql.auto.conf"), setting + "\n")
    cluster.sql("SELECT pg_reload_conf()", member=member, **cluster.superuser())
cluster.sql("CREATE TABLE payment AS SELECT 1 AS id")
cluster.backup(place)
cluster.must("down")

verified, claim = synod("backup", "verify", "--from", place)
restored = Postgres("r", PORT + 50)
status, said = restored.command("restore", "--from", place, "--members", 1, *restored.LOGIN, timeout=60)
verdict(status, f"verify (status {verified}): {claim.splitlines()[-1]} restore (status {status}): {said[-350:]}")
