"""After a `member add` that was finished with `member wait`, the next `member add` succeeds and adds nobody.

Steps: grow three members to five. The first `member add` is interrupted while it waits (or its `--wait` runs out), and
`member wait 4` sees that member get its vote. Then run `member add` for the fifth.
Expected: five members.
Happens: it exits with 0, and there are four. The note `admin.toml.adding-4` has outlived its member's joining.
With `control` the first command is not interrupted.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
print(cluster.command("member", "add", *([] if CONTROL else ["--wait", "1ms"])))
cluster.must("member", "wait", 4)
status, said = cluster.command("member", "add")
members = [it["id"] for it in cluster.status()["members"]]
verdict(status == 0 and len(members) != 5, f"it exits with {status}, and the members are {members}: {said}")
