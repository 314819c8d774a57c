"""Two MariaDB replicas are each wrong in another row. When the first has been outvoted, the second is frozen for a while.

The comparison of the donors drops the frozen one, and is left with the primary alone. Then the dropped one is still asked first.
Expected: no right row is replaced by a wrong one. In the control nobody is frozen.
It is played on request.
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
cluster.plant(second, "UPDATE z SET balance = 2")
need(wait(lambda: cluster.kept(first), 150), "nobody is outvoted")
with cluster.lagging([] if CONTROL else [second]):
    wait(lambda: cluster.saying("a donor cannot be compared|copying none"), 70)
wait(lambda: cluster.saying("copying none") or cluster.sql(BALANCE, member=first), 60, 1)
print(*[it for it in cluster.output(first).splitlines() if "donor" in it or "cop" in it], sep="\n")
last = {it: cluster.ask(BALANCE, it, timeout=5) for it in cluster.members}
verdict(last[first] == ((2,),), f"member {first} had the right 100; the members now read {last}")
