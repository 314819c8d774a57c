"""A table's ID is spoiled in InnoDB's dictionary, in `ibdata1`, and the page gets a valid checksum, as after a fault of the
memory. The member cannot read the table, and does not make its rows anew from the log. The control leaves the ID alone.
"""

import signal

from lib import CONTROL, Cluster, editing_page, failed, verdict, wait, wait_for

SYS_TABLES = 8

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "INSERT payment VALUES (1)")
cluster.kill("m1/store", signal.SIGTERM)
with editing_page(f"{cluster.dir}/m1/store/engine/ibdata1", SYS_TABLES) as page:
    # The name is followed by 13 bytes about its transaction, and then by the ID's eight.
    page[page.index(b"d/payment") + len(b"d/payment") + 17] ^= 0 if CONTROL else 0x55
cluster.start(1, parts=["store"])
wait_for("the member to serve", lambda: cluster.role(1))
rows = wait(lambda: not failed(cluster.ask("SELECT id FROM payment", 1)), 10)
verdict(not rows, f"a read gives {cluster.ask('SELECT id FROM payment', 1)}; {cluster.synod('status')}")
