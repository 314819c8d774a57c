"""A PostgreSQL primary's raised `max_connections` stops every member in whose memory it does not fit, and cannot be lowered.

Member 1 is restarted with 40,000 connections, and becomes the primary. The others may map 1.5 GB. Member 1 is then lost.
Expected: another takes writes. With `control` the limit stays. It takes minutes.
"""

import re
import resource
import time

from lib import CONTROL, need, read, verdict, wait, write
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE TABLE t (id int)")
text, count = re.subn(r"max_connections = \d+", "max_connections = 40000", read(cluster.config(1)))
need(count, "synod.toml has no such key")
if not CONTROL:
    write(cluster.config(1), text)
cluster.restart(1)
cluster.roles()
for member in (2, 3):
    resource.prlimit(cluster.pid(f"m{member}/store"), resource.RLIMIT_AS, (1500 << 20,) * 2)
cluster.make_primary(1)
time.sleep(10)
cluster.crash(1)
answer = wait(lambda: cluster.ask("INSERT INTO t VALUES (1)") == [], 30)
verdict(not answer, f"writes go on: {answer}; {cluster.output(2)[-300:]}")
