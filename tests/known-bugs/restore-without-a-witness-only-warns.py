"""A confirmed MariaDB backup lacks a payment, since its member's disk has lost a write. The only older backup has a rotten byte.

Expected: the restore has the payment, or is refused. Happens: it warns, and succeeds without it. In the control nothing rots.
It is played on request.
"""

from lib import ACCOUNTS, CONTROL, PORT, WORK, Cluster, verdict
from lostwrite import PAID, back_up_and_prune, balances, pay, rot

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.follow(place)
cluster.sql(ACCOUNTS)
older = back_up_and_prune(cluster, place)
pay(cluster, is_lost=True)
cluster.backup(place)
cluster.wait_for_the_archive()
cluster.remove()
if not CONTROL:
    rot(older)
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
found = None if status else balances(restored.up())
warnings = [it for it in said.splitlines() if "warn" in it.lower()]
verdict(found not in (None, PAID), f"the restore exits with {status}, and gives {found}; {warnings}")
