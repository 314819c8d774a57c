"""On MariaDB, a FULLTEXT index can hide rows if its table had lost its last one before a start, and gets this one in a
statement that also adds or drops a virtual column. InnoDB cannot rebuild the table in place then, so it keeps its list
of deleted documents.

In the control the column is added by itself.
"""

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create(members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, t TEXT, FULLTEXT k (t))", "INSERT t (id) SELECT seq FROM seq_1_to_20")
cluster.sql("DELETE FROM t WHERE id > 5", "ALTER TABLE t DROP KEY k")
cluster.sql("SET GLOBAL innodb_max_purge_lag_wait = 0", "FLUSH LOCAL ENGINE LOGS", user=None)

cluster.kill("m1/store")
cluster.start(1, parts=["store"])
cluster.roles()
cluster.sql("INSERT t SELECT seq, 'fresh' FROM seq_21_to_40")
cluster.sql("ALTER TABLE t ADD FULLTEXT k (t)" + ("; ALTER TABLE t" if CONTROL else ",") + " ADD v INT AS (id)")
seen = cluster.sql("SELECT COUNT(*) FROM t WHERE MATCH (t) AGAINST ('fresh')")[0][0]
verdict(seen != 20, f"of 20 rows a search finds {seen}")
