"""On PostgreSQL one SELECT of a role without rights uses up the disk's reserve, and deposes the primary.

1. Each member has 1 GB. Clients pay. A role that may only log in sorts more than fits on the disk.

Expected: that query fails with 53100, as on a stock server, and nothing else stops.
The bug: its temporary files take the reserve too. The primary hands over or fails, so every session is closed.
The query is sent up to three times, as by a client that retries. With `control` it sorts a tenth as much.
"""

import time

from lib import CONTROL, SetupFailed, verdict
from stresskit import Payments, Rig

rig = Rig("postgres", size="1G", log__segment_size="1MiB")
rig.c.sql("CREATE ROLE reader LOGIN PASSWORD 'r'", **rig.c.superuser())
load, epoch, answers = Payments(rig, clients=4), rig.c.status()["epoch"], []
rows = 150000 if CONTROL else 1500000
sort = f"SELECT count(*) FROM (SELECT repeat(md5(n::text), 30) FROM generate_series(1, {rows}) n ORDER BY 1) t"
for _ in range(3):
    try:
        answers.append(rig.c.sql(sort, user="reader", password="r"))
    except SetupFailed as error:
        answers.append(str(error)[:50])
    time.sleep(3)
    rig.well(60)
load.stop()
terms = sum(rig.said(n).count("no longer primary") for n in (1, 2, 3))
verdict(
    rig.c.status()["epoch"] != epoch or rig.exits,
    f"{terms} terms have ended; exits: {rig.exits}; the payers got {dict(load.errors)}; the sorts got {answers}",
)
