"""One CREATE TABLE AS that is too large for the disks stops all writes on PostgreSQL for good. It takes minutes.

1. Each member has a disk of 400 MB. A user runs a CREATE TABLE AS that does not fit.
2. The statement ends without committing. The operator waits, runs CHECKPOINT and VACUUM, and drops the table if it is there.

Expected: the room of the failed statement comes back, as on a stock server, and writes resume.
What happens: the full primary hands over, which stops its server as by a crash. No abort record names the new
table's files, so they stay on all three members, and belong to no table. Every commit gets 53100 from then on.
With `control` the user cancels the statement shortly before the disk is full.
"""

import threading
import time

from lib import CONTROL, need, verdict, wait
from stresskit import Rig, sh, within

short = dict(log__segment_size="1MiB", log__retention_minimum="1MiB", store__flush_interval="1s")
rig = Rig("postgres", size="400M", cnf="max_wal_size = 32MB\nmin_wal_size = 32MB", **short)
rig.sql("CREATE TABLE payment (id serial PRIMARY KEY)", "INSERT INTO payment DEFAULT VALUES")
primary = rig.well()
rig.fill(primary, leave=rig.free(primary) - (4 << 20))  # No two disks are exactly as full.
answer = []
load = "CREATE TABLE report AS SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 400000) n"
threading.Thread(target=lambda: answer.append(rig.ask(load)), daemon=True).start()
if CONTROL:
    need(wait(lambda: rig.free(primary) < 110 << 20, 200), "the disk did not fill")
    rig.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'CREATE TABLE report%'")
need(wait(lambda: answer, 280), "the statement did not end")
time.sleep(8)
for sql in ("DROP TABLE IF EXISTS report", "VACUUM", "CHECKPOINT"):
    within(15, lambda: wait(lambda: [rig.c.sql(sql, **rig.c.superuser())], 10))
pay = lambda: within(5, lambda: rig.ask("INSERT INTO payment DEFAULT VALUES"))
on_disk = lambda: [int(sh(f"du -sm {rig.home(n)}/store/engine/data/base").split()[0]) for n in (1, 2, 3)]
is_back = wait(lambda: pay() == () and max(on_disk()) < 80, 30, 1)
tables = rig.ask("SELECT sum(pg_relation_size(oid))::bigint >> 20 FROM pg_class")
verdict(
    not is_back,
    f"the load got {answer}; a payment gets {pay()!r} (an empty tuple is OK, None no answer); tables have {tables} MiB, and `base` has {on_disk()}",
)
