"""On MariaDB, members whose disks take 200 ms for a sync are not rebuilt in the two minutes that a removal may take.
This is the scenario `shrink`, as far as its first removal. The control is on the row store.

It depends on timing. It takes minutes.
"""

import os
import re

from lib import CONTROL, SYNOD, WORK, read, spawn, verdict, wait_for

faults, engine = os.path.join(os.path.dirname(SYNOD), "synod-faults"), "rowstore" if CONTROL else "mariadb"
spawn("shrink.out", faults, "scenario", "--out", f"{WORK}/shrink", "--engine", engine, "--members", 5, "shrink")
pattern = re.compile("RemoveMember.*?(BROKEN Recovers|RemoveMember)", re.DOTALL)
is_late = wait_for("the first removal", lambda: pattern.search(read(f"{WORK}/shrink.out")), 240)[1] != "RemoveMember"
verdict(is_late, "the removal has timed out" if is_late else "the removal has ended in time")
