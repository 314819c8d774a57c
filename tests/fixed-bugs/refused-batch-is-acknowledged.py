"""On MariaDB, a prepared batch gets OK although Synod has refused its commit for a full disk.

The disk is filled until only a part of `store.disk_reserve` is left, so that writes get 1040. With autocommit on, a client sends a batch of two UPDATEs.

Expected: 1040. What happens: OK, and neither row has changed. With `control` the UPDATE is executed by itself.
"""

import os
import shutil

from lib import ACCOUNTS, CONTROL, Cluster, small_disk, verdict, wait_for
from wire import Wire, error_of

MOVE = "UPDATE account SET balance = balance + ? WHERE id = ?"
disk = small_disk("disk", "1g")
cluster = Cluster("disk/c").create("--lease", "3s", members=1, store__disk_reserve="128MiB")
cluster.sql(ACCOUNTS)
with open(f"{disk}/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (100 << 20))
wait_for(
    "writes to be refused", lambda: cluster.ask("UPDATE account SET balance = balance + 1 WHERE id = 3") == 1040, 15
)
client = Wire(cluster.port)
answer = client.execute(MOVE, 50, 1) if CONTROL else client.batch(MOVE, [(50, 1), (50, 2)])
[(balance,)] = wait_for("a read", lambda: cluster.sql("SELECT balance FROM account WHERE id = 1"))
verdict(
    not error_of(answer) and balance != 150, f"a credit of 50 to a balance of 100 got {answer}, and it is now {balance}"
)
