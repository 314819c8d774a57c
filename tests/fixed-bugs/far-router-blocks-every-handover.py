"""One router that reaches only a standby keeps a sick primary from handing over, and makes status say `unavailable`.

Steps: three full members with a router, and a standby with another router in its own region. That router has lost its way to
the voters, and has a health check as its client. The primary's disk becomes slow (or, with `barred`, the primary is barred).
Expected: the primary hands over (guarantee 20), as it does without that router.
Happens: the standby passes on that router's complaints of all voters, so none counts as a successor.
With `control` that router has no client. It needs nftables.
It is played on request.

More cases: barred
"""

from routerkit import *

cluster = Rows().make("--standbys", 1, lease="3s").take_over()
cluster.halt(1)
cluster.boot(1, env=slow_disk(sync_ms=700))
wait_for("a healthy cluster", cluster.is_well)
cluster.make_primary(1)
add_router(cluster, 9)
cluster.cut([9], [1, 2, 3])
if not CONTROL:
    keep_asking(cluster, 9)
time.sleep(10)
print("while idle:", cluster.command("status"))
need(cluster.primary() == 1, "the lease has moved already")
cluster.must("member", "bar", 1) if "barred" in sys.argv else slow_down(f"{cluster.dir}/m1")
took, end = [], time.monotonic() + 45
while time.monotonic() < end and cluster.role(1) == "primary":
    took.append(cluster.seconds_until_a_write(10))
verdict(
    cluster.primary() == 1,
    f"the primary is {cluster.primary()}; the last writes took {took[-5:]} s; {cluster.synod('status')}",
)
