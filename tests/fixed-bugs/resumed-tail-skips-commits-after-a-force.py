"""A `synod tail --follow` that has been resumed with `--from`, and has printed nothing yet, skips commits after a force.

Member 1 is cut off while five payments commit, and a first tail prints them. A second goes on where that ended. The two other
members are then lost, and the operator forces member 1. Of eight new payments, five reuse the lost positions.

Expected: the second tail, which has run throughout the force, fails or prints all eight.
Happens: it prints only the last three, and goes on. In the control member 1 is not cut off, so the force loses nothing.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore", relays=True)
cluster.make_primary(2)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
catch_up = lambda: cluster.sql("SET synod_read = 'latest'", "SELECT COUNT(*) FROM payment", member=1)
wait_for("member 1", catch_up)
for link in [] if CONTROL else cluster.links_of(1):
    link.cut()
cluster.sql(*[f"INSERT INTO payment VALUES ({key})" for key in range(5)])
last = json.loads(cluster.must("tail").splitlines()[-1])["position"]
tail = spawn("tail.out", SYNOD, "tail", "--follow", "--from", last + 1, "--dir", cluster.dir)
printed = lambda: {int(it) for it in re.findall(r'"key":{"id":(\d+)', read(f"{WORK}/tail.out"))}
# Nothing shows that it has subscribed.
time.sleep(3)
if CONTROL:
    catch_up()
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
