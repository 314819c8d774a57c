"""A running MariaDB replica's `.frm` becomes 80 zeros, and no scrub takes that for damage.

Expected: the member notices. The control has 512 zeros. It is played on request.
"""

import os

from lib import ACCOUNTS, CONTROL, verdict, wait, with_probe, write

cluster = with_probe(store__scrub_interval="2s", store__compare_interval="0s")
cluster.sql(ACCOUNTS)
member = cluster.replicas()[0]
cluster.catch_up(member)
cluster.restart(member)
before = os.stat(path := f"{cluster.dir}/m{member}/store/engine/d/account.frm")
write(path, "\0" * (512 if CONTROL else 80))
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
cluster.sql("FLUSH LOCAL TABLES", member=member, user=None)
answer = cluster.ask("SELECT * FROM account", member)
alarms = wait(cluster.alarms, 40)
verdict(not alarms, f"a read got {answer}; the alarms are {alarms}; {cluster.synod('status')}")
