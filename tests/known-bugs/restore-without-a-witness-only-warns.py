"""A confirmed MariaDB backup lacks a payment, since its member's disk has lost a write. The only older backup has a rotten byte.

Expected: the restore has the payment, or is refused. Happens: it warns, and succeeds without it. In the control nothing rots.
It is played on request.
"""

import glob
import os

from lib import ACCOUNTS, CONTROL, PORT, WORK, Cluster, succeed, synod, verdict
from lostwrite import PAID, balances, pay

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS)
cluster.backup(place)
older = max(filter(os.path.isfile, glob.glob(f"{place}/backups/**", recursive=True)), key=os.path.getsize)
cluster.wait_for_the_archive()
succeed(synod("backup", "prune", "--from", place, "--keep", 7))
pay(cluster, is_lost=True)
cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()
if not CONTROL:
    with open(older, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 1000)[0] ^ 1]), 1000)
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
found = None if status else balances(restored.up())
warnings = [it for it in said.splitlines() if "warn" in it.lower()]
verdict(found not in (None, PAID), f"the restore exits with {status}, and gives {found}; {warnings}")
