"""The leaked key of a log-only member cannot be revoked, and that member blocks the steps for a new authority.

Steps: in a cluster of two full members and a log-only one, follow "If a key has leaked" in deploy.md for member 3: renew,
deploy, revoke. Then use a copy of its old folder to read the log with `synod tail`.
With the case `authority`, follow "To replace the authority" instead.

Expected: the commands succeed, and the old key opens nothing.
Seen: they wait for "member 3's store", which does not exist, and fail. `cert revoke` has no `--force`. The old key reads rows.

With `control` member 3 is a full member.

More cases: authority
"""

import shutil
import sys
import time

from bythebook import Ledger
from lib import CONTROL, WORK, need, one_line, synod, verdict

cluster = Ledger("ledger")
cluster.init("rowstore") if CONTROL else cluster.init("rowstore", "--log-only", "127.0.0.1", members=2)
shutil.copytree(f"{cluster.dir}/m3", f"{WORK}/leaked")
position = cluster.commit("INSERT INTO paid VALUES (4711)")
reads = lambda: "4711" in synod("tail", "--config", f"{WORK}/leaked/synod.toml", "--from", position, timeout=20)[1]
need(reads(), "the key reads nothing to begin with")
steps = [["new-authority"], ["renew"], ["drop-authority"]] if "authority" in sys.argv else [["renew", 3], ["revoke", 3]]
for step in steps:
    status, said = cluster.command("cert", *step)
    if status:
        break
    cluster.deploy_certificates()
    time.sleep(1)
opens = reads()
verdict(status or opens, f"`cert {step[0]}` exits with {status}: {one_line(said)}; the old key reads rows: {opens}")
