"""Two MariaDB replicas are each wrong in another row. When the first has been outvoted, the second is frozen for a while.

The comparison of the donors drops the frozen one, and is left with the primary alone. Then the dropped one is still asked first.
Expected: no right row is replaced by a wrong one. In the control nobody is frozen.
It is played on request.
"""

from lib import CONTROL, need, verdict, wait
from wrongrows import with_a_wrong_replica

BALANCE = "SELECT balance FROM z"
cluster, first, second = with_a_wrong_replica()
cluster.plant(second, "UPDATE z SET balance = 2")
need(wait(lambda: cluster.kept(first), 150), "nobody is outvoted")
with cluster.lagging([] if CONTROL else [second]):
    wait(lambda: cluster.saying("a donor cannot be compared|copying none"), 70)
wait(lambda: cluster.saying("copying none") or cluster.sql(BALANCE, member=first), 60, 1)
print(*[it for it in cluster.output(first).splitlines() if "donor" in it or "cop" in it], sep="\n")
last = {it: cluster.ask(BALANCE, it, timeout=5) for it in cluster.members}
verdict(last[first] == ((2,),), f"member {first} had the right 100; the members now read {last}")
