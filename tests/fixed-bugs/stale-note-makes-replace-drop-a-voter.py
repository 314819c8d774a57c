"""A `member replace` that was given up long ago makes a later one remove a voter and add nobody.

Steps: `member replace 3` is interrupted while it waits (or its `--wait` runs out). Member 3 turns out to be sound, so the
operator keeps both it and member 4, and retires member 2. Later member 3 dies: run `member replace 3`, as status advises.
Expected: three voters.
Happens: it exits with 0, and two are left. The note `admin.toml.adding-4` has named member 4 as the newcomer.
With `control` member 4 is added by `member add`.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
print(cluster.command("member", *(["add"] if CONTROL else ["replace", 3, "--wait", "1ms"])))
cluster.must("member", "wait", 4)
cluster.must("member", "remove", 2)
cluster.crash(3)
status, said = cluster.command("member", "replace", 3)
members = [it["id"] for it in cluster.status()["members"]]
verdict(status == 0 and len(members) < 3, f"it exits with {status}, and the members are {members}: {said}")
