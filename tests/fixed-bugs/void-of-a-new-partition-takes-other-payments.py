"""The void of an `ADD PARTITION` takes a later payment that lies in an older partition.

Expected: that payment stays. One in the new partition stops the members until it is voided too.
With `control` a key is added instead.
"""

from lib import CONTROL, Cluster, verdict, wait_for

cluster = Cluster().create("--lease", "5s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (10))")
for member in (replicas := cluster.replicas()):
    cluster.kill(f"m{member}/store")
added = "KEY (id)" if CONTROL else "PARTITION (PARTITION b VALUES LESS THAN (20))"
change = cluster.commit(f"ALTER TABLE payment ADD {added}")
paid = cluster.commit("INSERT INTO payment VALUES (1)")
stray = None if CONTROL else cluster.commit("INSERT INTO payment VALUES (11)")
said = cluster.must("dispute", "void", change, "--without-dispute", "--with-dependents", "--yes")
if f"at position {paid} is void" in said:
    verdict(True, said[-300:])
for member in replicas:
    cluster.start(member, parts=["store"])
if stray:
    wait_for("the dispute", lambda: cluster.must("dispute", "void", stray, "--yes"), 120)
for member in cluster.members:
    rows = wait_for("the payments", lambda: cluster.sql("SELECT id FROM payment", member=member), 120)
    if rows != ((1,),):
        verdict(True, f"member {member} has {rows}")
verdict(False, "all members have the payment")
