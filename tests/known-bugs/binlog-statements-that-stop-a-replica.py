"""Two statements that the cluster accepts, and that stop a replica which has only the seed and its default settings."""

from lib import CONTROL, Cluster, Stock, need, run, verdict, wait

CASES = {
    "a view of a view, whose definer the seed lacks": [
        "CREATE VIEW inner_view AS SELECT * FROM t",
        "CREATE VIEW outer_view AS SELECT * FROM inner_view",
    ],
    "SET STATEMENT, which a replica passes over": [
        "SET STATEMENT innodb_strict_mode = 0 FOR ALTER TABLE t KEY_BLOCK_SIZE = 3"
    ],
}


cluster, replica = Cluster().create(members=1), Stock("replica")
replica.replicate(cluster)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
stopped = []
for name, statements in CASES.items():
    with cluster.connect() as session:
        print(name, [run(session, it) for it in statements[: -1 if CONTROL else None]])
    head = cluster.head()
    need(wait(lambda: replica.position() >= head or replica.replica_status()["Last_SQL_Errno"]), "the replica lags")
    if error := replica.replica_status()["Last_SQL_Errno"]:
        stopped.append(f"{name} ({error})")
        replica.sql("STOP SLAVE", "SET GLOBAL sql_slave_skip_counter = 1", "START SLAVE")
        need(wait(lambda: replica.position() >= head), "the replica did not go on")
verdict(stopped, f"the replica stopped at: {'; '.join(stopped) or 'none'}")
