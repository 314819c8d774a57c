"""A crash of the primary just after a transaction of 64 MB stops writes for over 10 s, if the replicas are slow.
This is a trial of the scenario `outrun`, on the row store. In the control there is no such transaction.

It depends on timing. It takes minutes.
"""

import os
import re

from lib import CONTROL, SYNOD, WORK, read, spawn, verdict, wait_for

upset = ("none", "--duration", "1s") if CONTROL else ("large-transaction",)
faults = os.path.join(os.path.dirname(SYNOD), "synod-faults")
spawn("outrun.out", faults, "scenario", "--out", f"{WORK}/outrun", "outrun", "--upsets", *upset)
gap = wait_for("the crash", lambda: re.search(r"a gap of ([\d.]+)(.?s),", read(f"{WORK}/outrun.out")), 120)
verdict(gap[2] == "s" and float(gap[1]) > 10, f"writes stopped for {gap[1]} {gap[2]}")
