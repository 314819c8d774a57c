"""In an UPDATE of a join, a stored generated column of the later table misses what a BEFORE trigger has set."""

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create()
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, a INT, twice INT AS (a * 2) STORED)",
    "INSERT t (id, a) VALUES (1, 1)",
    "CREATE TABLE u (id INT PRIMARY KEY, v INT)",
    "INSERT u VALUES (1, 0)",
    "CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW SET NEW.a = 50",
)
answer = cluster.ask(
    "UPDATE t SET a = 7" if CONTROL else "UPDATE u STRAIGHT_JOIN t ON t.id = u.id SET u.v = 1, t.a = 7"
)
a, twice = cluster.sql("SELECT a, twice FROM t")[0]
verdict(twice != 2 * a, f"the update gave {answer or 'OK'}; a = {a}, and its column `a * 2` holds {twice}")
