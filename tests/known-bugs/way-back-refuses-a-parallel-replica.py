"""The script of the way back refuses an old MariaDB that has every commit, if that replicates in parallel and was stopped.

Steps: the old server has `slave_parallel_threads = 4`. Let it catch up, stop the cluster, send `STOP SLAVE`, and run the script.
Expected: it reopens the server. Seen: "this server may lack commits of the cluster". With `control` it replicates on one thread.
"""

from toolskit import *

old = OldMariaDB(f"--slave-parallel-threads={0 if CONTROL else 4}")
old.sql("USE d", ACCOUNTS)
cluster = old.adopt()
succeed(old.cut_over())
old.follow_the_cluster(cluster)
paid = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")
has_paid = lambda: re.search(rf"-\d{{10}}-{paid}\b", must(old.login("mover"), "SELECT @@gtid_slave_pos")[0][0])
wait_for("the old server to get the payment", has_paid)
cluster.must("down")
status, said = old.return_to(cluster)
balance = old.ask("SELECT balance FROM account WHERE id = 1")
verdict(balance != ((70,),), f"the script exits with {status}, and says {said[-150:]!r}; a read gives {balance}")
