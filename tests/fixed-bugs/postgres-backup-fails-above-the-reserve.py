"""On PostgreSQL a backup fails for lack of space, though its copy would leave the disk's reserve free.

The server collects a base backup's manifest in a temporary file, and those are refused below one and a half reserves.
Each disk has 1.45 reserves free, and the copy takes far less than the excess. Expected: the backup works, as writes do.
A rebuild of less than 1 GiB takes the same kind of copy, and fails likewise. With `control` two reserves are free.
"""

import re

from lib import CONTROL, SYNOD, WORK, read, spawn, verdict, wait_for
from stresskit import Rig

RESERVE = 1 << 30
rig = Rig("postgres", size="9G")
rig.sql("CREATE DATABASE second", "CREATE TABLE t AS SELECT 1 id")
for n in rig.c.members:
    rig.fill(n, int(RESERVE * (2 if CONTROL else 1.45)))
rig.sql("INSERT INTO t VALUES (2)")
backup = spawn("backup.out", SYNOD, "backup", "create", "--dir", rig.c.dir, "--to", f"{WORK}/place")
refusals = lambda: re.findall("could not write to file.*", read(f"{WORK}/backup.out"))
wait_for("the backup", lambda: backup.poll() is not None or len(refusals()) >= 3, 120)
verdict(backup.poll() != 0, f"with {rig.free(1) >> 20} MiB free, the backup gives {backup.poll()}: {refusals()[-1:]}")
