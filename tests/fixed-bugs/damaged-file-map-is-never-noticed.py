"""One byte of the database's `pg_filenode.map` goes bad on the primary's disk. The file has a checksum, and each login now fails on it.
The member must be found damaged, and another must take over.

The bug: the census knew only that file's length. The primary kept its lease, and status said healthy.
The control spoils nothing.
With `version`, the database's `PG_VERSION` goes bad instead.

More cases: version
"""

import os
import sys
import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create(store__scrub_interval="5s")
[(oid,)] = cluster.sql("CREATE TABLE probe (id int)", "SELECT oid FROM pg_database WHERE datname = 'd'")
cluster.checkpoint_all()
primary, _ = cluster.roles()
time.sleep(3)
name, place = ("PG_VERSION", 0) if "version" in sys.argv else ("pg_filenode.map", 20)
if not CONTROL:
    with open(f"{cluster.data(primary)}/base/{oid}/{name}", "r+b") as file:
        os.pwrite(file.fileno(), b"\xff", place)
WRITE = "INSERT INTO probe VALUES (1)"
writes = wait(lambda: cluster.sql(WRITE) == [], 75, 1)
verdict(
    not writes,
    f"after up to 75 s a write gives: {cluster.ask(WRITE)}; rebuilt: {cluster.gave_up()}; {cluster.synod('status').splitlines()[0]}",
)
