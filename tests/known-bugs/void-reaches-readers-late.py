"""After `synod dispute void` has returned, on a cluster with no further commit, a binlog replica that has applied the
record keeps its rows, gets heartbeats, and reports no error.
"""

from lib import CONTROL, Cluster, Stock, need, verdict, wait

cluster, replica = Cluster().create("--set", "store.compare_interval=0s"), Stock("replica")
replica.replicate(cluster)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, balance INT)", "INSERT t VALUES (1, 100)")
cluster.sql("SET wsrep_on = OFF, sql_log_bin = OFF", "UPDATE d.t SET balance = 500", user=None)
position = cluster.sql("UPDATE t SET balance = balance + 1", "SELECT synod_last_commit()")[0][0]
need(wait(lambda: replica.position() >= position), "the replica did not get the record")
need(wait(lambda: cluster.command("dispute", "void", position, "--yes")[0] == 0), "the record could not be voided")
need(wait(lambda: cluster.sql("SELECT balance FROM t") == ((100,),), 60), "the cluster did not go on")
if CONTROL:
    cluster.sql("INSERT t VALUES (2, 0)")
error = wait(lambda: replica.replica_status()["Last_IO_Errno"] == 1236, 20)
state = replica.replica_status()
verdict(
    not error,
    (
        f"20 s after the ruling the cluster has 100, and the replica {replica.sql('SELECT balance FROM d.t')[0][0]}, "
        f"with Slave_IO_Running {state['Slave_IO_Running']} and Seconds_Behind_Master {state['Seconds_Behind_Master']}"
    ),
)
