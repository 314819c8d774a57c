"""`hba_file` in PostgreSQL's options file is neither used nor refused, so a role that those rules reject logs in.

Expected: the login is rejected, or the store refuses the setting or warns of it.
The bug: the login succeeds, and nothing names the setting.
With `control` the role is barred by `NOLOGIN` instead.
With `included`, the line is in a folder that the file includes.

More cases: included
"""

import os
import sys

from lib import CONTROL, WORK, SetupFailed, verdict, write
from postgres import Postgres

write(f"{WORK}/rules.conf", "host all intern all reject\nhost all all all scram-sha-256\nlocal all all trust\n")
write(f"{WORK}/options.conf", "" if CONTROL else f"hba_file = '{WORK}/rules.conf'\n")
if "included" in sys.argv:
    os.renames(f"{WORK}/options.conf", f"{WORK}/conf.d/rules.conf")
    write(f"{WORK}/options.conf", f"include_dir '{WORK}/conf.d'\n")
cluster = Postgres()
try:
    cluster.create("--lease", "3s", members=1, postgres__options_file=f"{WORK}/options.conf")
except SetupFailed as error:
    if "hba_file" not in str(error):
        raise
    verdict(False, f"it is refused: {error}")
cluster.sql(f"CREATE ROLE intern {'NOLOGIN' if CONTROL else 'LOGIN'} PASSWORD 'p'", **cluster.superuser())
try:
    [[user]] = cluster.sql("SELECT current_user", user="intern")
except SetupFailed as error:
    verdict(False, error)
verdict("hba_file" not in cluster.output(), f"{user} has logged in")
