"""In a failover, the binlog address names an end of the log that lies before acknowledged commits.

A large transaction and a payment are acknowledged, `SELECT @@gtid_binlog_pos` includes them, and the primary crashes.
Its successor is elected while it still applies them. A client keeps asking the same at the binlog address.

Expected: the payment's position or a later one, or an error.
What happens: an earlier position, for as long as the successor applies. So `MASTER_GTID_WAIT` for it lets a stale read
pass on a stock replica, and a reader that reads "up to the end" stops short.
With `control` the replicas catch up before the crash.
"""

import time

from lib import CONTROL, Cluster, failed, need, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "CREATE TABLE bulk (id INT PRIMARY KEY, a CHAR(32), KEY (a))")


def end():
    rows = cluster.ask("SELECT @@gtid_binlog_pos", 20, timeout=10, database=None)
    return None if failed(rows) else int(rows[0][0].rpartition("-")[2])


for turn in range(3):
    primary, replicas = cluster.roles()
    for member in replicas:
        cluster.catch_up(member)
    cluster.sql(f"INSERT INTO bulk SELECT seq + {turn}000000, MD5(seq) FROM seq_1_to_400000", timeout=120)
    paid = cluster.commit(f"INSERT INTO payment VALUES ({turn})")
    need((end() or 0) >= paid, "the binlog address lacks the payment even before the crash")
    for member in replicas if CONTROL else ():
        cluster.catch_up(member)
    cluster.crash(primary)
    stale, deadline = [], time.monotonic() + 60
    while (told := end()) is None or told < paid:
        need(time.monotonic() < deadline, "no successor")
        stale += [(time.monotonic(), told)] * (told is not None)
        time.sleep(0.02)
    if stale:
        verdict(
            True,
            f"position {paid} was acknowledged and reported, but after the crash {len(stale)} answers "
            f"over {stale[-1][0] - stale[0][0]:.1f} s said that the binlog ends at {stale[0][1]}",
        )
    if CONTROL:
        break
    cluster.start(primary)
verdict(False, "no end lay before an acknowledged commit")
