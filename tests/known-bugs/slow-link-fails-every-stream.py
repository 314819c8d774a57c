"""A MariaDB member loses its rows while its peers have no room for a copy. Its links to their stores carry 4 MB a second,
and so need over 2 s for the system tables. Every stream is given up. In the control the peers have room.

It is played on request.
"""

import os
import shutil

from lib import CONTROL, PORT, SHORT_LOG, Link, need, read, small_disk, verdict, wait_for, with_probe, write

disk = small_disk("disk", "2g")
cluster = with_probe("disk/c", store__disk_reserve="8MiB", log__disk_reserve="8MiB", **SHORT_LOG)
cluster.sql(*[f"CREATE PROCEDURE p{it}() DO '{os.urandom(500_000).hex()}'" for it in range(15)])
cluster.trim()
member = cluster.replicas()[0]
cluster.lose_rows(member)
small_disk(f"disk/c/m{member}/store", "1g")
text = read(cluster.config(member))
for donor in set(cluster.members) - {member}:
    Link(PORT + 60 + donor, PORT + 20 + donor).bytes_per_second = 4e6
    need(f':{PORT + 20 + donor}"' in text, "synod.toml has an unexpected form")
    text = text.replace(f':{PORT + 20 + donor}"', f':{PORT + 60 + donor}"')
write(cluster.config(member), text)
if not CONTROL:
    with open(f"{disk}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (40 << 20))
cluster.start(member, parts=["store"])


def failures():
    return cluster.output(member).count("commits were waiting for the recipient")


wait_for("the rebuild", lambda: failures() >= 4 or cluster.role(member), 150)
verdict(not cluster.role(member), f"{failures()} streams were given up")
