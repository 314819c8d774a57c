"""On MariaDB, a crash of the primary just after a transaction of 100,000 rows, in a table with 10 long indexes that
outgrow memory, stops writes for over 10 s. In the control there are few rows.

It depends on timing.
"""

from lib import CONTROL, Cluster, need, verdict

ROWS = 1000 if CONTROL else 100_000
KEYS = "".join(f", KEY (v({length}))" for length in range(119, 128))
cluster = Cluster().create()
cluster.sql(f"CREATE TABLE big (id INT PRIMARY KEY, v CHAR(128){KEYS})", "CREATE TABLE t (id INT PRIMARY KEY)")
value = "SHA2(seq, 512)"
answer = cluster.ask(f"INSERT INTO big SELECT seq, {value} FROM seq_1_to_{ROWS}", timeout=75)
need(answer in ((), 1041), answer)
cluster.crash(cluster.primary())
gap = cluster.seconds_until(0, "REPLACE INTO t VALUES (1)", 12)
seconds = "over 12" if gap is None else gap
verdict(gap is None or gap > 10, f"it gave {answer or 'OK'}, and then writes stopped for {seconds} s")
