"""MariaDB members that are killed with more redo than their cache holds, so that recovery takes several batches."""

import os
import signal
import time

from lib import ACCOUNTS, PAGE, SYNOD, Cluster, need, spawn, verdict, wait, wait_for

CNF = "innodb_buffer_pool_size = 32M\ninnodb_log_file_size = 256M"


def work(cluster, members):
    """The accounts' page may stay dirty, which holds the checkpoint back. The scans have the pages of `t` written."""
    pay = lambda *more: cluster.sql("UPDATE account SET balance = balance + 1", *more)
    keep_scans_out = lambda ms: [
        cluster.sql(f"SET GLOBAL innodb_old_blocks_time = {ms}", member=it, user=None) for it in members
    ]
    keep_scans_out(1000)
    wait_for("an empty table", lambda: cluster.sql("TRUNCATE t") == ())
    for start in range(0, 20000, 2000):
        pay(f"INSERT t SELECT seq, REPEAT('x', 300) FROM seq_{start + 1}_to_{start + 2000}")
    for letter in "abcdef":
        for start in range(0, 20000, 2000):
            pay(f"UPDATE t SET body = REPEAT('{letter}', 300) WHERE id > {start} AND id <= {start + 2000}")
    keep_scans_out(0)
    for start in [*range(0, 12000, 500)] * 2:
        pay()
        for member in members:
            cluster.sql(
                f"SELECT SUM(CRC32(body)) FROM history WHERE id BETWEEN {start} AND {start + 500}", member=member
            )
    time.sleep(1.5)


def crashed_cluster(**size):
    cluster = Cluster().create("--lease", "5s", cnf=CNF, **size)
    cluster.sql(ACCOUNTS, *(f"CREATE TABLE {it} (id INT PRIMARY KEY, body VARCHAR(3000))" for it in ("history", "t")))
    for start in range(0, 12000, 1000):
        cluster.sql(f"INSERT history SELECT seq, REPEAT('x', 3000) FROM seq_{start + 1}_to_{start + 1000}")
    running = set(cluster.members)
    for _ in range(12):
        for member in running:
            cluster.kill(f"m{member}/store", signal.SIGTERM)
            cluster.start(member, parts=["store"])
        wait_for("the members", lambda: all(map(cluster.role, running)) and cluster.sql("DELETE FROM t LIMIT 1") == ())
        work(cluster, running)
        age = lambda it: int(cluster.sql("SHOW GLOBAL STATUS LIKE 'innodb_checkpoint_age'", member=it)[0][1])
        for member in [it for it in running if age(it) > 84_000_000]:
            cluster.kill(f"m{member}/store")
            running.remove(member)
        if not running:
            break
    need(not running, "InnoDB has always taken a checkpoint")
    return cluster


def cut_recovery_short(cluster, member, build=SYNOD):
    """Starts a store, and kills it once it has written a page with a lower LSN. Says whether it has."""
    file = os.open(f"{cluster.dir}/m{member}/store/engine/d/t.ibd", os.O_RDONLY)
    lsns = lambda: [os.pread(file, 8, page * PAGE + 16) for page in range(4, 450, 4)]
    before = lsns()
    spawn(f"{cluster.dir}/m{member}/store.out", build, "store", "--config", cluster.config(member))
    has_gone_back = wait(lambda: any(now < then for now, then in zip(lsns(), before, strict=True)), 30, 0.001)
    cluster.kill(f"m{member}/store")
    return has_gone_back


def judge_a_start(cluster):
    cluster.start(*cluster.members, parts=["store"])
    wait_for("the members", lambda: all(it in cluster.alarms() or cluster.role(it) for it in cluster.members), 120)
    count = wait(lambda: cluster.sql("SELECT COUNT(*) FROM t"), 40)
    verdict(cluster.alarms() or not count, f"the cluster counts {count}; {cluster.alarms()}")
