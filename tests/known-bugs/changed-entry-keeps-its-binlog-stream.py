"""A binlog reader keeps its stream after its `[[users]]` entry has lost `binlog = true` on every member.

Expected: the stream ends, since the account can no longer log in at the binlog address.
Seen: it gets a later row. With `control` the reader has to connect again.
"""

from clientkit import replica_by_the_manual
from lib import CONTROL, Cluster, failed, need, read, verdict, wait, wait_for, write

cluster = Cluster().create("--lease", "3s", members=1)
replica = replica_by_the_manual(cluster)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1)")
wait_for("the first row", lambda: replica.sql("SELECT * FROM d.t"))
write(cluster.config(1), read(cluster.config(1)).replace("binlog = true", "binlog = false"))
cluster.crash(1)
cluster.start(1)
wait_for("a primary", lambda: cluster.sql("SELECT * FROM t"))
need(failed(cluster.ask("SELECT 1", 20)), "the account still has the right")
if CONTROL:
    replica.sql("STOP SLAVE", "START SLAVE")
cluster.sql("INSERT t VALUES (2)")
got = wait(lambda: replica.sql("SELECT * FROM d.t WHERE id = 2"), 10)
verdict(got, f"the account has {'got' if got else 'not got'} the later row")
