"""`synod tail --follow` goes on after a forced recovery, and skips acknowledged commits in silence.

Member 1 is cut off while five payments commit, and the tail prints them. The two others are lost, and the operator forces
member 1 as the runbook says. Eight new payments are then acknowledged, of which five reuse the lost positions.

Expected: the tail stops and says why, as it does after a void, or prints all eight.
Happens: it prints only the last three, and never says that it has printed commits which are gone.
In the control member 1 is not cut off, so the force loses nothing.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore", relays=True)
cluster.make_primary(2)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
wait_for("member 1", lambda: cluster.sql("SET synod_read = 'latest'", "SELECT COUNT(*) FROM payment", member=1))
tail = spawn("tail.out", SYNOD, "tail", "--follow", "--dir", cluster.dir)
printed = lambda: {int(it) for it in re.findall(r'"key":{"id":(\d+)', read(f"{WORK}/tail.out"))}
for link in [] if CONTROL else cluster.links_of(1):
    link.cut()
cluster.sql(*[f"INSERT INTO payment VALUES ({key})" for key in range(5)])
wait_for("the tail", lambda: 4 in printed())
if CONTROL:
    cluster.sql("SET synod_read = 'latest'", "SELECT COUNT(*) FROM payment", member=1)
cluster.power_off(2, 3)
for link in cluster.links_of(1):
    link.cut()
cluster.must("member", "force", "--fenced", "2,3", "--yes")
wait_for("a primary", lambda: cluster.role(1) == "primary")
later = range(100, 108)
cluster.sql(*[f"INSERT INTO payment VALUES ({key})" for key in later], member=1)
wait_for("the tail", lambda: later[-1] in printed() or tail.poll() is not None)
missing = sorted(set(later) - printed())
verdict(missing and not tail.poll(), f"the tail's exit status is {tail.poll()}, and it has skipped {missing}")
