"""One byte of the database's `pg_filenode.map` goes bad on the primary's disk. The file has a checksum, and each login now fails on it.
The member must be found damaged, and another must take over.

The census knows only that file's length, and the scrub checks only pages. The primary keeps its lease, and status says healthy.
The control spoils nothing.
It is played on request.
"""

import os
import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create(store__scrub_interval="5s")
[(oid,)] = cluster.sql("CREATE TABLE probe (id int)", "SELECT oid FROM pg_database WHERE datname = 'd'")
cluster.checkpoint_all()
primary, _ = cluster.roles()
time.sleep(3)
if not CONTROL:
    with open(f"{cluster.data(primary)}/base/{oid}/pg_filenode.map", "r+b") as file:
        os.pwrite(file.fileno(), b"\xff", 20)
WRITE = "INSERT INTO probe VALUES (1)"
writes = wait(lambda: cluster.sql(WRITE) == [], 75, 1)
verdict(
    not writes,
    f"after up to 75 s a write gives: {cluster.ask(WRITE)}; rebuilt: {cluster.gave_up()}; {cluster.synod('status').splitlines()[0]}",
)
