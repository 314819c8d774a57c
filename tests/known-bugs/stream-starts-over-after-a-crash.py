"""A MariaDB member crashes near the end of its rebuild by a stream, and then fetches all of the rows again.

Its peers have no room for a copy, so they stream. Expected: it fetches only the rest. In the control they have room.
It is played on request.
"""

import os
import shutil

from lib import CONTROL, PORT, SHORT_LOG, Link, read, small_disk, verdict, wait_for, with_probe, write

MB = 1_000_000
disk = small_disk("disk", "3g")
cluster = with_probe("disk/c", store__disk_reserve="8MiB", log__disk_reserve="8MiB", **SHORT_LOG)
cluster.sql("CREATE TABLE bulk (id INT PRIMARY KEY, body BLOB)")
noise = f"CONCAT({', '.join(['RANDOM_BYTES(1000)'] * 7)})"
cluster.sql(*[f"INSERT bulk SELECT seq + {it * 1000}, {noise} FROM seq_1_to_1000" for it in range(14)])
cluster.trim(cluster.head())
member = cluster.replicas()[0]
cluster.lose_rows(member)
small_disk(f"disk/c/m{member}/store", "1g")
text, links = read(cluster.config(member)), []
for donor in set(cluster.members) - {member}:
    links.append(Link(PORT + 60 + donor, PORT + 20 + donor))
    links[-1].bytes_per_second = 20 * MB
    text = text.replace(f':{PORT + 20 + donor}"', f':{PORT + 60 + donor}"')
write(cluster.config(member), text)
if not CONTROL:
    with open(f"{disk}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (40 << 20))
carried = lambda: sum(it.carried for it in links) // MB
cluster.start(member, parts=["store"])
wait_for("most of the rows", lambda: carried() > 70, 120)
cluster.kill(f"m{member}/store")
before = carried()
cluster.start(member, parts=["store"])
wait_for("the rebuild", lambda: cluster.role(member), 150)
verdict(
    carried() - before > 98,
    f"of 98 MB of rows, it fetched {before} MB before the crash, and {carried() - before} MB after",
)
