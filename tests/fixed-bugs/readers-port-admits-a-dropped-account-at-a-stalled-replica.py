"""On MariaDB, the readers' port lets a dropped account in at a replica whose log node is frozen, and it reads rows there.

Such a replica greets after 250 ms, which is sooner than the router gives up on it.

Expected: the port passes over that replica, so each login is denied. The control freezes nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

READERS = 10
cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
cluster.sql("CREATE USER clerk IDENTIFIED BY 'old'; GRANT SELECT ON d.* TO clerk", user=None)
replica = cluster.roles()[1][0]
is_there = lambda: cluster.sql("SELECT @@port FROM account LIMIT 1", member=READERS) == ((cluster.port + replica,),)
wait_for("the replica behind the readers' port", is_there)
cluster.send(f"m{replica}/log", signal.SIGCONT if CONTROL else signal.SIGSTOP)
cluster.sql("DROP USER clerk", user=None)


def read_as_clerk(number):
    time.sleep(number / 5)
    return cluster.ask("SET wsrep_sync_wait = 0; SELECT * FROM account", READERS, user="clerk", password="old")


reads = [it for it in ThreadPoolExecutor(20).map(read_as_clerk, range(20)) if not failed(it)]
verdict(reads, f"{len(reads)} of 20 logins after the drop have read the accounts")
