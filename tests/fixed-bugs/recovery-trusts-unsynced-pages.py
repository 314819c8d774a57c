"""With innodb_flush_method=fsync and no doublewrite buffer, a sole member's store is killed while pages that it has written are
only in the kernel's cache. Its recovery finds them current, and gives up their redo. Then the power is cut.

Expected: the table has the committed rows. The control syncs the table's file after the kill. It is played on request.
"""

import os
import signal
from pathlib import Path

from bufferedpages import SoleMember
from lib import CONTROL, command, need, succeed, verdict
from stresskit import dirty_pages

ROWS = 1000

rig = SoleMember("innodb_doublewrite = 0")
path = Path(rig.home(1), "store/engine/d/t.ibd")
rig.sql("CREATE TABLE t (id INT PRIMARY KEY, body CHAR(200))", f"INSERT t SELECT seq, '' FROM seq_1_to_{ROWS}")

# A clean stop ends the redo of the load, from which a recovery would write the pages anew.
store = rig.processes[1, "store"]
store.send_signal(signal.SIGTERM), store.wait(60)
rig.await_writes()

with open(path, "rb") as file:
    for attempt in range(60):
        body = f"<{attempt:02}>" * 50
        rig.sql(f"UPDATE t SET body = '{body}'", n=1)
        has_all = lambda: path.read_bytes().count(body.encode()) >= ROWS
        any(rig.push_pages_out() or has_all() for _ in range(3))
        rig.send(1, signal.SIGSTOP, "store")
        if is_set := has_all() and dirty_pages(file.fileno()):
            break
        rig.send(1, signal.SIGCONT, "store")
    need(is_set, "InnoDB has always synced the pages, or kept some")
    rig.stop(1, "store")
    if CONTROL:
        os.fsync(file.fileno())

rig.start(1, "store")
rig.await_writes()
count = lambda: rig.sql(f"SELECT COUNT(*) FROM t WHERE body = '{body}'", n=1)[0][0]
need(count() == ROWS, "the kill alone has cost rows")
# The kernel writes all other files in time, so that only this table is at stake.
rig.send(1, signal.SIGSTOP)
succeed(command("sync", *(it for it in path.parents[1].rglob("*") if it.is_file() and it != path)))
rig.cut_power([1], torn=False)
rig.boot(1)
rig.await_writes()
verdict(count() != ROWS, f"{count()} of {ROWS} rows have the committed value")
