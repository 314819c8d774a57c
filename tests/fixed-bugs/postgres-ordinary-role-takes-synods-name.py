"""An ordinary role that has the name of one of Synod's own does not become a superuser, with its members and its functions.

Expected: a restore renames such a `synod_tools`. With `adoption`, a server that has such a `synod_store` is refused.
With `store`, a restore refuses to give the store's role to the application.

More cases: adoption, store
"""

import os
import sys

from lib import PORT, WORK, read, succeed, verdict
from moving import OldPostgres
from postgres import Postgres

if "adoption" in sys.argv:
    old = OldPostgres()
    old.sql("CREATE ROLE synod_store ROLE app")
    _, (_, said) = old.lay_out(members=1)
    [(is_superuser,)] = old.sql("SELECT rolsuper FROM pg_roles WHERE rolname = 'synod_store'")
    verdict(is_superuser or "rename that" not in said, f"it is a superuser: {is_superuser}; {said}")

os.chmod(WORK, 0o755)
cluster, restored, place = Postgres(), Postgres("r", PORT + 50), f"{WORK}/place"
cluster.must("up", "--port", PORT, "--engine=postgres", "--members=1", "--database=d", "--set=store.memory=128MiB")
first = dict(user="synod", password=read(f"{cluster.dir}/password").strip())
cluster.sql("CREATE ROLE app", "CREATE ROLE synod_tools ROLE app", **first)
cluster.backup(place)
if "store" in sys.argv:
    restored.LOGIN = ("--user", "synod_store", *restored.LOGIN[2:])
    status, said = restored.restore(place)
    verdict(not status or "must stay a superuser" not in said, said)
succeed(restored.restore(place))
gained = restored.up().sql("SELECT rolname FROM pg_roles WHERE rolsuper AND pg_has_role('app', oid, 'member')")
verdict(gained, f"the superusers that app can become: {gained}")
