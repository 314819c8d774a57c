"""A primary that has clients gives way, again and again, to a member whose store cannot serve.

Steps: two full members and a log-only one. Member 1, the primary, and a router are at one site, and member 2 and a router with a
health check at another. The sites are cut apart, and member 2's store is frozen (or, with `empty`, waits to be rebuilt).
A client at the first site writes every 4 s, for 70 s.
Expected: members 1 and 3 are a sound majority, and member 2 is the only one at fault. So writes go on (guarantee 17).
Happens: they stop for four leases at a time.
With `control` the second router has no client. It needs nftables.
It is played on request.

More cases: empty
"""

from routerkit import *

cluster = Rows().make("--log-only", 1, members=2, lease="3s", **SHORT_LOG).take_over()
cluster.make_primary(1)
add_router(cluster, 9)
if "empty" in sys.argv:
    cluster.trim()
cluster.cut([1, 0], [2, 9])
if "empty" in sys.argv:
    cluster.halt(2, parts=["store"])
    cluster.wipe(2, "store")
    cluster.boot(2)
else:
    cluster.procs[2, "store"].send_signal(signal.SIGSTOP)
if not CONTROL:
    keep_asking(cluster, 9)
gaps, end = [], time.monotonic() + 70
while time.monotonic() < end:
    gaps.append(cluster.seconds_until_a_write(40))
    time.sleep(4)
print(cluster.synod("status"))
verdict(any(gap is None or gap > 3 for gap in gaps), f"the writes took {gaps} s")
