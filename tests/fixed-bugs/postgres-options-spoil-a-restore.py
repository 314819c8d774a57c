"""On PostgreSQL, an options file with which the cluster works keeps a verified backup from being restored.

Steps: found a cluster with `standard_conforming_strings = off` in its options file, as old applications need. Back up and verify.
Restore with the same file, as the manual says. The case `md5` has `password_encryption = md5`, and demands SCRAM as at a founding.
Expected: what `verify` calls restorable is restored, and its user can log in (operating/backups.md).
Happens: the restore's last server obeys the file, also in the statements with which Synod makes its roles.
With `control` the file is empty.

More cases: md5
"""

import sys

from lib import CONTROL, PORT, WORK, succeed, synod, verdict, wait, write
from postgres import Postgres

place, options = f"{WORK}/place", f"{WORK}/options.conf"
line = "password_encryption = md5" if "md5" in sys.argv[3:] else "standard_conforming_strings = off"
write(options, "" if CONTROL else line + "\n")
given = f"--set=postgres.options_file={options}"
cluster = Postgres().create("--lease", "3s", members=1, postgres__options_file=options)
cluster.sql("CREATE TABLE payment AS SELECT 1 AS id")
cluster.backup(place)
cluster.must("down")
succeed(synod("backup", "verify", "--from", place, given))

restored = Postgres("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s", given)
if status:
    verdict(True, f"verify has passed, and the restore exits with {status}: {said[-450:]}")
status, said = restored.command("up", timeout=60)
if status or not wait(lambda: restored.sql("SELECT * FROM payment"), 10):
    verdict(True, f"the restore has succeeded, but nobody can log in: {said[-400:]}")
kinds = restored.sql(
    "SELECT rolname, left(rolpassword, 3) FROM pg_authid WHERE rolpassword > ''", **restored.superuser()
)
verdict(any(kind != "SCR" for _, kind in kinds), f"the passwords are stored as {kinds}")
