"""Two MariaDB replicas are each wrong in another row, so every row has a right majority. The repair spoils that.

A table of 200 MB lies between the two, so the comparison needs some seconds from one to the other.

Expected: all members end with the right rows, or at least no right row is replaced by a wrong one.
Seen: the first is outvoted and copies the second. Two members then serve its wrong row, and neither is outvoted.
In the control only the first is wrong.

It takes minutes.
"""

from lib import CONTROL, need, verdict, wait, with_probe

BALANCE = "SELECT balance FROM z"
cluster = with_probe(store__compare_interval="20s")
for table in "az":
    cluster.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, balance INT)", f"INSERT {table} VALUES (1, 100)")
cluster.sql("CREATE TABLE m (id INT PRIMARY KEY, body VARCHAR(1000))")
for it in range(0, 400000, 20000):
    cluster.sql(f"INSERT m SELECT seq, REPEAT(MD5(seq), 15) FROM seq_{it + 1}_to_{it + 20000}")
first, second = cluster.replicas()
cluster.rest()
cluster.plant(first, "UPDATE a SET balance = 1")
if not CONTROL:
    cluster.plant(second, "UPDATE z SET balance = 2")
need(wait(lambda: cluster.kept(first), 150), "nobody is outvoted")
is_mended = wait(lambda: all(cluster.ask(BALANCE, it) == ((100,),) for it in cluster.members), 75, 1)
last = {it: cluster.ask(BALANCE, it) for it in cluster.members}
verdict(not is_mended and last[first] == ((2,),), f"member {first} had the right 100; the members now read {last}")
