"""A MariaDB replica's `.frm` becomes 80 zeros. No scrub and no start takes that for damage.

Expected: the member is rebuilt. Seen: it never reads the table again. The control has 512 zeros.
It is played on request.
"""

import os
import signal

from lib import ACCOUNTS, CONTROL, failed, verdict, wait, with_probe

cluster = with_probe()
cluster.sql(ACCOUNTS)
member = cluster.replicas()[0]
path = f"{cluster.dir}/m{member}/store/engine/d/account.frm"
cluster.catch_up(member)
cluster.restart(member)
cluster.kill(f"m{member}/store", signal.SIGTERM)
before = os.stat(path)
with open(path, "wb") as file:
    file.write(bytes(512 if CONTROL else 80))
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
cluster.start(member, parts=["store"])
is_mended = wait(lambda: not failed(cluster.ask("SELECT * FROM account", member)), 60, 1)
verdict(not is_mended, f"the member answers {cluster.ask('SELECT * FROM account', member)}")
