"""With innodb_flush_method=fsync, a sole MariaDB member loses its power, and again just as its crash recovery has ended.
It comes back with old rows or a corrupt index.

Expected: the tables are as they were. The control has O_DIRECT. It depends on timing. It is played on request.
"""

import os
import random
import time

from bufferedpages import SoleMember
from lib import CONTROL, need, read, verdict, wait

FORMATS = ("", "ROW_FORMAT = COMPRESSED KEY_BLOCK_SIZE = 4", "PAGE_COMPRESSED = 1", "")
SIZES = {"t0": 3000, "t1": 800, "t2": 3000, "t3": 3000}
TABLES = ", ".join(SIZES)

rig = SoleMember(method="O_DIRECT" if CONTROL else "fsync")
for table, options in zip(SIZES, FORMATS, strict=True):
    rig.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, body VARCHAR(330), KEY (body(20))) {options}")


def write_much_redo():
    fill = lambda it: f"REPLACE {it} SELECT seq, REPEAT(MD5(RAND()), 10) FROM seq_1_to_{SIZES[it]}"
    change = lambda it: f"UPDATE {it} SET body = CONCAT(LEFT(body, 20), REPEAT(MD5(RAND()), 9))"
    age = lambda: int(rig.sql("SHOW GLOBAL STATUS LIKE 'innodb_checkpoint_age'", n=1)[0][1])
    for table in SIZES:
        rig.ask(f"TRUNCATE {table}", fill(table), n=1)
    until = time.monotonic() + 10
    while age() < 45 << 20 and time.monotonic() < until:
        rig.pay()
        rig.ask(random.choice((fill, change, change, change))(random.choice(list(SIZES))), n=1)
    rig.push_pages_out()
    time.sleep(1)


def is_recovering():
    return any("--wsrep-recover" in read(f"/proc/{it}/cmdline") for it in os.listdir("/proc") if it.isdigit())


def cut_power():
    rig.cut_power([1], torn=False)
    rig.boot(1)


rounds, end = 0, time.monotonic() + 200
while time.monotonic() < end:
    rounds += 1
    write_much_redo()
    sums = rig.sql(f"CHECKSUM TABLE {TABLES}", n=1)
    cut_power()
    need(wait(is_recovering, 30, 0.004) and wait(lambda: not is_recovering(), 60, 0.004), "no recovery was seen")
    cut_power()
    rig.await_writes()
    changed = [it[0] for it in rig.sql(f"CHECKSUM TABLE {TABLES}", n=1) if it not in sums]
    faults = [it[3] for it in rig.sql(f"CHECK TABLE {TABLES}", n=1) if it[3] != "OK"]
    if changed or faults:
        verdict(True, f"in round {rounds}, these tables have other rows: {changed}; CHECK TABLE says {faults}")
verdict(False, f"the tables were right in {rounds} rounds")
