"""Under LOCK TABLES, a SHOW whose WHERE calls a function that reads and then locks rows crashes the server.

InnoDB has begun the transaction as one that takes no locks, and ends at `UT_LIST_GET_LEN(lock.trx_locks) == 0`.
"""

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create()
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, v INT)",
    "INSERT t VALUES (1, 0)",
    "CREATE FUNCTION writes() RETURNS INT BEGIN SELECT COUNT(*) INTO @n FROM t; UPDATE t SET v = v + 1; RETURN 1; END",
    "CREATE FUNCTION locks() RETURNS INT BEGIN SELECT COUNT(*) INTO @n FROM t; SELECT v INTO @n FROM t LOCK IN SHARE MODE; RETURN 1; END",
)
primary, (replica, _) = cluster.roles()
on_replica = cluster.script("DO 0" if CONTROL else "LOCK TABLES t READ", "SHOW TABLES WHERE locks()", member=replica)
on_primary = cluster.script("DO 0" if CONTROL else "LOCK TABLES t WRITE", "SHOW TABLES WHERE writes()", member=primary)
verdict(
    cluster.crashed(),
    f"members {cluster.crashed()} crashed; the primary answered {on_primary[1]}, and a replica {on_replica[1]}",
)
