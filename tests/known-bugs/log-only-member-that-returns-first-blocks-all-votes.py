"""Four full members and three log-only ones lose three disks: a minority. The log-only member comes back first, and then the two full ones.
All must regain their votes unaided. In the control the full ones come back first.
It is played on request.
"""

from lib import *
from logkit import Rows

cluster = Rows().make("--log-only", 3, members=4, lease="3s").take_over()
cluster.unplug(3, 4, 7)
for member in (3, 4, 7):
    cluster.wipe(member)
need(cluster.seconds_until_a_write(20) is not None, "the majority takes no write")
cluster.boot(*((3, 4) if CONTROL else (7,)))
wait_for("a vote to be taken", lambda: "former disk loses its vote" in cluster.output(part="log"))
cluster.boot(3, 4, 7)
is_well = wait(lambda: cluster.seconds_until_a_write(2) is not None and cluster.is_well(), 90, 1)
print(cluster.synod("status"))
verdict(not is_well, "all vote" if is_well else "after 90 s the three have no vote")
