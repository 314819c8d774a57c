"""A member that has given way stands back for four leases, even after it has followed its successor, who then dies.

Steps: two full members and a log-only one, with a lease of 5 s. Member 1 is cut off from member 2 and the router, and gives
way. Mend the link as soon as member 2 takes writes. Once member 1 is a replica, kill member 2.
Expected: member 1 takes writes within about one lease (guarantee 19).
Happens: it waits until its four leases are over.
With `control` the lease is moved by a switchover. It needs nftables.
It is played on request.
"""

from logkit import *

cluster = Rows().make("--log-only", 1, members=2, lease="5s").take_over()
cluster.make_primary(1)
said = len(cluster.output(1, "log"))
cluster.make_primary(2) if CONTROL else cluster.cut([1], [0, 2])
need(cluster.seconds_until_a_write(40) is not None, "member 2 does not take over")
cluster.mend()
wait_for("a healthy cluster", cluster.is_well)
# Status can say so before member 1 has had a word from member 2. Only a heartbeat tells of the lease.
wait_for("member 1 to follow", lambda: "following member 2" in cluster.output(1, "log")[said:])
time.sleep(2)
cluster.halt(2)
gap = cluster.seconds_until_a_write(40)
verdict(gap is None or gap > 8, f"writes stopped for {gap} s")
