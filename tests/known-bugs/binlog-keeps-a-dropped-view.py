"""A DROP DATABASE that a foreign key stops has dropped the views all the same. Binlog readers are told only of tables,
so a replica keeps the view. A later table of that name then crashes it.
"""

from lib import CONTROL, WORK, Cluster, Stock, need, read, run, verdict, wait

cluster, replica = Cluster().create(members=1), Stock("replica")
replica.replicate(cluster)
cluster.sql(
    "CREATE DATABASE o",
    "CREATE TABLE o.other (id INT PRIMARY KEY)",
    "CREATE TABLE o.parent (id INT PRIMARY KEY)",
    "CREATE VIEW o.v AS SELECT 1",
    "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES o.parent (id))",
)
answer = CONTROL or run(cluster.connect(), "DROP DATABASE o")
head = cluster.head()
need(wait(lambda: replica.position() >= head or replica.replica_status()["Last_SQL_Error"]), "the replica lags")
ours, theirs = ([name for (name,) in it.sql("SHOW TABLES FROM o")] for it in (cluster, replica))
cluster.sql("DROP VIEW IF EXISTS o.v" if CONTROL else "DO 0")
run(cluster.connect(), "CREATE TABLE o.v (id INT PRIMARY KEY)")
head = cluster.head()
goes_on = wait(lambda: replica.position() >= head, 10)
fate = "goes on" if goes_on else "has crashed" if "got signal" in read(f"{WORK}/replica.out") else "has stopped"
verdict(
    ours != theirs or not goes_on,
    f"DROP DATABASE gave {answer}; the cluster has {ours}, and the replica {theirs}; after CREATE TABLE o.v it {fate}",
)
