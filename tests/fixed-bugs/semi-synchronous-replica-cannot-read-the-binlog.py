"""A stock replica with `rpl_semi_sync_slave_enabled` stops at the first event of the cluster's binlog, for good.

Both servers of an ordinary MariaDB pair often have that setting, so the way back after a cut-over stops there too.

Expected: it replicates asynchronously, as it does from a stock source without semi-synchronous replication.
Seen: "Fatal error: Failed to run 'after_read_event' hook".
With `control` the setting is off. With `stock` its source is a stock server.
"""

import sys

from lib import ACCOUNTS, CONTROL, PORT, Cluster, Stock, verdict, wait

cluster = Cluster()
if "stock" in sys.argv:
    source = Stock("source", "--log-bin=binlog", port=PORT + 20)
    source.sql("GRANT ALL ON *.* TO u IDENTIFIED BY 'p'", "SET server_id = 8", "CREATE DATABASE d", "USE d", ACCOUNTS)
else:
    cluster.create("--lease", "3s", members=1).sql(ACCOUNTS)
replica = Stock("replica", f"--rpl-semi-sync-slave-enabled={int(not CONTROL)}")
replica.sql("SET GLOBAL server_id = 9")
replica.replicate(cluster)
has_rows = lambda: replica.sql("SELECT * FROM d.account")
wait(lambda: replica.replica_status()["Last_IO_Errno"] or has_rows(), 30)
verdict(not wait(has_rows, 3), f"the replica's error is {replica.replica_status()['Last_IO_Error']!r}")
