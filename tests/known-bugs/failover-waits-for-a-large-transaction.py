"""On MariaDB, a crash of the primary just after one transaction of many short rows stops writes for over 10 s.

It depends on timing.
"""

from lib import CONTROL, Cluster, need, verdict

ROWS = 1000 if CONTROL else 4_000_000
cluster = Cluster().create()
cluster.sql("CREATE TABLE big (id INT PRIMARY KEY, v INT, KEY (v))", "CREATE TABLE t (id INT PRIMARY KEY)")
answer = cluster.ask(f"INSERT INTO big SELECT seq, seq FROM seq_1_to_{ROWS}", timeout=100)
need(answer in ((), 1041, 1197), answer)
cluster.crash(cluster.primary())
gap = cluster.seconds_until(0, "REPLACE INTO t VALUES (1)", 60)
verdict(
    gap is None or gap > 10,
    f"a transaction of {ROWS} rows gave {answer or 'OK'}, and the crash after it stopped writes for {gap or 'over 60'} s",
)
