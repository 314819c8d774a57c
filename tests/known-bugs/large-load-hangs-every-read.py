"""On a filling disk, one large INSERT on PostgreSQL holds up every read and commit for many seconds. It takes minutes.

1. Each member has 150 MB left beyond its reserve. One session inserts 200 MB in one statement.
2. Another counts the rows of a small table that nobody writes, through the router, once a second.

Expected: the load is slowed and then refused, and "reads, failovers and trimming go on".
What happens: the load is slowed only after it has filled the server's WAL buffers, and each answer waits until all
of that is chosen, at 256 KiB a second in the end. With `control` the disks have room.
"""

import threading
import time

from lib import CONTROL, verdict
from stresskit import Rig, within

rig = Rig(
    "postgres",
    size="2G",
    store__memory="1GiB",
    store__disk_reserve="64MiB",
    log__disk_reserve="64MiB",
    log__segment_size="1MiB",
)
rig.sql(
    "CREATE TABLE account (id int PRIMARY KEY)",
    "INSERT INTO account VALUES (1)",
    "CREATE TABLE big (id int, body text)",
)
for n in () if CONTROL else (1, 2, 3):
    rig.fill(n, leave=(64 + 150) << 20)
time.sleep(2)
answer, longest = [], 0
load = "INSERT INTO big SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 200000) n"
threading.Thread(target=lambda: answer.append(rig.ask(load)), daemon=True).start()
while not answer and longest < 30:
    time.sleep(1)
    began = time.monotonic()
    within(30, lambda: rig.ask("SELECT count(*) FROM account"))
    longest = max(longest, time.monotonic() - began)
verdict(
    longest > 5,
    f"a read waited for {longest:.1f} s or more; the load got {answer or 'no answer yet'}; {rig.c.synod('status').splitlines()[0]}",
)
