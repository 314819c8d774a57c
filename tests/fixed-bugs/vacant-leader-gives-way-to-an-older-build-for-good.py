"""In a rolling upgrade, a vacant leader gives way to an older member that has no store, and that never gives way again.

Steps: two full members and a log-only one. Member 2 runs the older build that the variable OLD_SYNOD names. Its store is down,
and its link to member 1 is cut. Member 1 leads a vacant epoch while its own store takes 12 s to start.
Expected: members 1 and 3 take writes once that store runs (guarantee 17).
Happens: member 1 has given way by then, and member 2 leads a vacant epoch for as long as the cut lasts.
With `control` member 2 runs this build. It needs nftables.
It is played on request.
"""

import logkit
from logkit import *

cluster = Rows().make("--log-only", 1, members=2, lease="3s").take_over()
cluster.make_primary(1)
cluster.halt(2)
need(cluster.seconds_until_a_write(20) is not None, "no write without member 2")
cluster.halt(1, 3)
cluster.cut([1], [2])
before = cluster.output(1, "log").count("leading vacant")
cluster.boot(1, 3, parts=["log"])
wait_for("member 1 to lead", lambda: cluster.output(1, "log").count("leading vacant") > before)
logkit.SYNOD = SYNOD if CONTROL else need(os.environ.get("OLD_SYNOD"), "set OLD_SYNOD")
cluster.boot(2, parts=["log"])
logkit.SYNOD = SYNOD
time.sleep(12)
cluster.boot(1)
gap = cluster.seconds_until_a_write(40)
verdict(
    gap is None or gap > 15, f"the first write took {'over 40' if gap is None else gap} s; {cluster.synod('status')}"
)
