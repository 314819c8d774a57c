"""`member replace` is killed just after the old member is out. Run again, it says that there is no such member, and
never finishes: the `revocations` files, which the runbook has you deploy next, do not name it, and `[[peers]]` still
does.

It depends on timing.
"""

import os
import subprocess

from lib import CONTROL, SYNOD, Cluster, children, need, read, verdict

cluster = Cluster().create("--set", "store.flush_interval=1s", engine="rowstore")
for old, new in ((3, 4), (4, 5), (5, 6), (6, 7)):
    words = ["member", "replace", str(old), "--with", str(new)]
    first = subprocess.Popen(
        [SYNOD, *words, "--dir", cluster.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    children.append(first)
    need(any("is out of the cluster" in line for line in first.stdout), "the first run failed")
    CONTROL or first.kill()
    first.wait()
    said = cluster.command(*words)[1].splitlines()[-1]
    file = f"{cluster.dir}/m1/tls/revocations"
    is_revoked = os.path.exists(file) and f"member-{old} " in read(file)
    is_peer = f"id = {old}\n" in read(f"{cluster.dir}/router.toml")
    if not is_revoked or is_peer:
        verdict(
            True,
            f'the second run said "{said}"; member {old} is in m1/tls/revocations: {is_revoked}; in the router\'s peers: {is_peer}',
        )
verdict(False, "every removal was finished")
