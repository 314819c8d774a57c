"""`member add` without a number, interrupted and run again, leaves a learner that never runs.

Steps: kill the command once it has named its learner, and run it again.
Expected: the cluster has four members, since the command "can be interrupted and run again".
Happens: it has five, of which one is down. `member replace` without `--with` does the same.
With `control` the command names the new member.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
words = ["member", "add", *([4] if CONTROL else [])]
first = spawn("add.out", SYNOD, *words, "--dir", cluster.dir)
need(wait(lambda: "is a learner" in read(f"{WORK}/add.out"), 60, 0.001), "no member was added")
first.kill()
need(first.wait(), "the command had ended")
cluster.must(*words)
status = cluster.status()
verdict(len(status["members"]) != 4, f"there are {len(status['members'])} members, and status is {status['health']}")
