"""A table's ID is spoiled in InnoDB's dictionary, in `ibdata1`, and the page gets a valid checksum, as after a fault of the
memory. The member cannot read the table, and does not make its rows anew from the log. The control leaves the ID alone.
"""

import os
import signal

from lib import CONTROL, Cluster, failed, verdict, wait, wait_for

PAGE, SYS_TABLES = 16384, 8


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "INSERT payment VALUES (1)")
cluster.kill("m1/store", signal.SIGTERM)
path = f"{cluster.dir}/m1/store/engine/ibdata1"
before = os.stat(path)
with open(path, "r+b") as file:
    file.seek(SYS_TABLES * PAGE)
    page = bytearray(file.read(PAGE - 4))
    # The name is followed by 13 bytes about its transaction, and then by the ID's eight.
    page[page.index(b"d/payment") + len(b"d/payment") + 17] ^= 0 if CONTROL else 0x55
    file.seek(SYS_TABLES * PAGE)
    file.write(page + crc32c(page).to_bytes(4, "big"))
# With another time, the file would be taken for a restored one.
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
cluster.start(1, parts=["store"])
wait_for("the member to serve", lambda: cluster.role(1))
rows = wait(lambda: not failed(cluster.ask("SELECT id FROM payment", 1)), 10)
verdict(not rows, f"a read gives {cluster.ask('SELECT id FROM payment', 1)}; {cluster.synod('status')}")
