"""The row store refuses comparisons that a connection's collation cannot change."""

from lib import CONTROL, Cluster, failed, verdict

cluster = Cluster().create(engine="rowstore", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, v VARCHAR(9))", "INSERT INTO t VALUES (1, NULL, 'a')")
tests = ["DATABASE() = 'd'", "@@sql_mode <> ''", "MAX(v) = 'a'", "COALESCE(n, '') = ''"]
names = "SET NAMES utf8mb4" + ("" if CONTROL else " COLLATE utf8mb4_unicode_ci")
answers = cluster.script(names, *[f"SELECT {it} FROM t" for it in tests])[1:]
verdict(any(map(failed, answers)), dict(zip(tests, answers)))
