"""`synod tail --follow` runs while the member that its file listed at its start is replaced. It must go on, or exit.
The control keeps that member.

It depends on timing.
"""

import time

from lib import CONTROL, SYNOD, Cluster, read, spawn, verdict, wait, wait_for

cluster = Cluster().create(engine="rowstore", members=1)
cluster.sql("CREATE TABLE early (id INT PRIMARY KEY)")
output = f"{cluster.dir}/tail.out"
tail = spawn(output, SYNOD, "tail", "--follow", "--dir", cluster.dir)
wait_for("the first table", lambda: "early" in read(output))
cluster.must("member", "add")
# It polls after 3 s of silence, and so hears of the new member.
time.sleep(5)
if not CONTROL:
    cluster.must("member", "remove", 1)
wait_for("a write", lambda: cluster.sql("CREATE TABLE IF NOT EXISTS later (id INT PRIMARY KEY)") or True)
has_gone_on = wait(lambda: "later" in read(output) or tail.poll() is not None, 20)
verdict(not has_gone_on, f"the last line of tail is: {read(output).splitlines()[-1][:110]}")
