"""On MariaDB a table gets a partition, and later a key. The first change is voided with its dependents.

Expected: the void takes the later change too, or the members go on without it. With `control` the later change is of another table.
Seen: it names no dependent, and every member stops after the later change, which leaves other definitions than it did at first.
"""

from lib import CONTROL, Cluster, verdict, wait

cluster = Cluster().create("--lease", "5s")
cluster.sql("CREATE TABLE other (id INT PRIMARY KEY)")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (10))")
for member in (replicas := cluster.replicas()):
    cluster.kill(f"m{member}/store")
change = cluster.commit("ALTER TABLE payment ADD PARTITION (PARTITION b VALUES LESS THAN (20))")
cluster.commit(f"ALTER TABLE {'other' if CONTROL else 'payment'} ADD KEY (id)")
print(cluster.must("dispute", "void", change, "--without-dispute", "--with-dependents", "--yes"))
for member in replicas:
    cluster.start(member, parts=["store"])
wait(lambda: cluster.saying("left other definitions") or cluster.commit("INSERT INTO payment VALUES (1)"), 60)
goes_on = wait(lambda: cluster.commit("REPLACE INTO payment VALUES (2)"), 10)
verdict(not goes_on, "writes go on" if goes_on else cluster.synod("status").partition("No writes")[2])
