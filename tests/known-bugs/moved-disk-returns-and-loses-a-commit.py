"""A member's disk is cloned to a new machine and vouched for. Its former machine then starts again, and a commit is lost.

Member 3 is down. Member 1 runs from the clone, without the receipt of its former machine, and commits with member 2.
Both go down. Member 3 and the former machine of member 1, which has not rebooted, then make a majority.
The runbook warns of this in one clause.

Expected: they wait for member 2. Seen: they serve without the commit. In the control the former machine has rebooted.
"""

import shutil
import time

from lib import CONTROL, WORK, Cluster, command, succeed, verdict, wait, wait_for

cluster = Cluster()
cluster.must("up", "--no-start", "--port", cluster.port, "--database=d", "--lease=3s", *cluster.LOGIN)
disk = f"{cluster.dir}/m1"
succeed(command("mkfs.ext4", "-q", "-d", disk, "first.img", "1G"))


def mount(image):
    command("umount", disk)
    succeed(command("mount", "-o", "loop", image, disk))


mount("first.img")
cluster.up()
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
cluster.must("member", "wait", 1)
cluster.roles()
for member in cluster.members:
    wait_for("the table", lambda: cluster.sql("SELECT COUNT(*) FROM payment", member=member))
time.sleep(5)
cluster.crash(3, 1)
succeed(command("umount", disk))
succeed(command("cp", "--sparse=always", "first.img", "clone.img"))
receipts = {it: shutil.move(it, WORK) for it in cluster.receipts(1)}

mount("clone.img")
cluster.start(1)
pay = lambda: cluster.ask("INSERT INTO payment VALUES (1)") in ((), 1062)
wait_for("a commit", lambda: cluster.synod("member", "vouch") and pay())
cluster.crash(2)
cluster.power_off(1)

mount("first.img")
for place, kept in {} if CONTROL else receipts.items():
    shutil.move(kept, place)
cluster.start(1, 3)
rows = wait(lambda: cluster.sql("SELECT COUNT(*) FROM payment"), 30)
verdict(rows == ((0,),), f"of one acknowledged payment, the router's primary counts {rows}")
