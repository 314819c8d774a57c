"""Two MariaDB replicas are each wrong in another row, so every row has a right majority. The repair spoils that.

A table of 200 MB lies between the two, so the comparison needs some seconds from one to the other.

Expected: all members end with the right rows, or at least no right row is replaced by a wrong one.
Seen: the first is outvoted and copies the second. Two members then serve its wrong row, and neither is outvoted.
In the control only the first is wrong.

It takes minutes.
"""

from lib import CONTROL, need, verdict, wait
from wrongrows import with_a_wrong_replica

BALANCE = "SELECT balance FROM z"
cluster, first, second = with_a_wrong_replica()
if not CONTROL:
    cluster.plant(second, "UPDATE z SET balance = 2")
need(wait(lambda: cluster.kept(first), 150), "nobody is outvoted")
is_mended = wait(lambda: all(cluster.ask(BALANCE, it) == ((100,),) for it in cluster.members), 75, 1)
last = {it: cluster.ask(BALANCE, it) for it in cluster.members}
verdict(not is_mended and last[first] == ((2,),), f"member {first} had the right 100; the members now read {last}")
