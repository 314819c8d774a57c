"""A power cut that tears one page of a visibility map makes PostgreSQL members give up sound rows.

Give `one` after the port to cut only one replica's power.

1. The log has been trimmed. A table of 140 MB is vacuumed, and all members make a checkpoint.
2. One of its last rows is updated, which clears a bit in the second half of the map's page. Other work evicts the page.
3. All machines lose power. The page was not synced, and only its first 4 KiB reach the disk.
4. All boot, and make their next checkpoint. The scrub is set to come round within seconds, and not a day.

Expected: "a power cut to all costs no commit". A stock server zeroes such a page, and goes on.
What happens: each member calls its rows damaged, and nothing serves again. With `control` both halves reach the disk.

It is played on request, since a chance sync of that page spoils its scene.

More cases: one
"""

import os
import signal
import sys
import time

from lib import CONTROL, need, one_line, verdict, wait
from stresskit import Rig, sh, within

short = dict(log__segment_size="1MiB", log__retention_minimum="1MiB", store__flush_interval="1s")
rig = Rig("postgres", size="2G", store__memory="16MiB", store__scrub_interval="10s", **short)


def checkpoint():
    primary = rig.well(20)
    for n in sorted((1, 2, 3), key=lambda it: it != primary) if primary else ():
        wait(
            lambda: [rig.ask("SELECT 1 FROM pg_class", n=n), rig.c.sql("CHECKPOINT", member=n, **rig.c.superuser())], 0
        )


def page(n):
    with open(files[n], "rb") as file:
        return file.read(8192)


rig.sql(
    "CREATE TABLE account (id int PRIMARY KEY, balance int, memo text) WITH (fillfactor = 10)",
    "INSERT INTO account SELECT n, 100, repeat('x', 500) FROM generate_series(1, 17000) n",
    "CREATE TABLE other WITH (fillfactor = 10) AS SELECT n, repeat('x', 500) FROM generate_series(1, 4000) n",
    "CREATE INDEX ON other (n)",
    "VACUUM ANALYZE account, other",
)
checkpoint()
is_trimmed = lambda n: "is trimmed" in rig.c.synod("tail", "--from", 1, "--member", n)
need(wait(lambda: all(map(is_trimmed, (1, 2, 3))), 60, 1), "the log was not trimmed")
time.sleep(12)  # The census syncs the files that are new to it.
name = rig.sql("SELECT pg_relation_filepath('account')")[0][0] + "_vm"
members = [rig.well() % 3 + 1] if "one" in sys.argv else [1, 2, 3]
files = {n: rig.c.file(n, name) for n in members}
old = {n: page(n) for n in members}
rig.sql("UPDATE account SET balance = 101 WHERE id = 16900")
work = lambda: rig.sql("SET enable_seqscan = off", "UPDATE other SET n = n WHERE n > 0")
need(wait(lambda: work() or all(page(n) != old[n] for n in members), 20), "the page was not evicted")
for n in members:
    rig.send(n, signal.SIGSTOP)
new = {n: page(n) for n in members}
rig.cut_power(members, torn=False)
for n in members:
    sh(f"until umount {rig.home(n)}; do sleep 0.1; done")
    rig.mount(n)
    need(page(n) == old[n], "the page had been synced, so no power cut could tear it")
    with open(files[n], "r+b", 0) as file:
        file.write(new[n][: 8192 if CONTROL else 4096]), os.fsync(file.fileno())
for n in members:
    rig.boot(n)
gave_up = lambda: [n for n in (1, 2, 3) if "the rows are damaged" in rig.said(n)]
if rig.well(30):
    work(), checkpoint()
wait(lambda: gave_up() == members, 45, 1)
is_well = rig.well(30)
why = next(line for line in rig.said(gave_up()[0]).splitlines() if "the rows are damaged" in line) if gave_up() else ""
total = within(12, lambda: rig.ask("SELECT sum(balance) FROM account"))
verdict(
    gave_up() or total != [(1700001,)],
    f"members {gave_up()} gave up their rows; well: {bool(is_well)}; the sum is {one_line(total, 110)}; {why}",
)
