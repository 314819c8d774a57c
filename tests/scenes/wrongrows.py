"""A MariaDB cluster in which the comparison of members takes some seconds from one small table to another."""

from lib import with_probe


def with_a_wrong_replica():
    """The large table `m` lies between `a` and `z`. Gives the cluster, the replica that is wrong in `a`, and the other."""
    cluster = with_probe(store__compare_interval="20s")
    for table in "az":
        cluster.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, balance INT)", f"INSERT {table} VALUES (1, 100)")
    cluster.sql("CREATE TABLE m (id INT PRIMARY KEY, body VARCHAR(1000))")
    for it in range(0, 400000, 20000):
        cluster.sql(f"INSERT m SELECT seq, REPEAT(MD5(seq), 15) FROM seq_{it + 1}_to_{it + 20000}")
    first, second = cluster.replicas()
    cluster.rest()
    cluster.plant(first, "UPDATE a SET balance = 1")
    return cluster, first, second
