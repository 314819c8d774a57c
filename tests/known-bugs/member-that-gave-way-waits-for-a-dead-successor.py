"""A member gives way across a cut link. Its successor dies, and the link is mended. The member then waits out its four leases.

Expected: it takes writes within about one lease of 5 s. In the control it hears from its successor first.
It needs nftables. It depends on timing. It is played on request.
"""

import time

from lib import CONTROL, need, verdict, wait_for
from logkit import Rows

cluster = Rows().make("--log-only", 1, members=2, lease="5s").take_over()
cluster.make_primary(1)
said = len(cluster.output(1, "log"))
cluster.cut([1], [0, 2])
need(cluster.seconds_until_a_write(40) is not None, "member 2 does not take over")
if CONTROL:
    cluster.mend()
    wait_for("member 1 to follow", lambda: "following member 2" in cluster.output(1, "log")[said:])
    time.sleep(2)
cluster.halt(2)
cluster.mend()
gap = cluster.seconds_until_a_write(40)
verdict(gap is None or gap > 10, f"writes stopped for {gap} s")
