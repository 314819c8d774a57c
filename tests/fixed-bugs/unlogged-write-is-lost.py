"""On MariaDB an account with `ALL PRIVILEGES` gets OK, through the router, for writes that are in no log.

It makes a payment with `wsrep_on` and `sql_log_bin` off. With no setting at all, it removes an account by `DELETE FROM mysql.user`.

Expected: each is refused, or replicated.
Seen: after a switchover the payment is gone, and the removed account logs in again. The control uses plain SQL and `DROP USER`.
"""

from lib import CONTROL, Cluster, failed, verdict, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
_, replicas = cluster.roles()
cluster.sql("CREATE USER app IDENTIFIED BY 'p', gone IDENTIFIED BY 'p'", "GRANT ALL ON *.* TO app, gone", user=None)
paid = cluster.script(
    "DO 0" if CONTROL else "SET wsrep_on = OFF, sql_log_bin = OFF", "INSERT payment VALUES (1)", user="app"
)
removal = "DROP USER gone" if CONTROL else "DELETE FROM mysql.user WHERE User = 'gone'"
removed = cluster.script(removal, "FLUSH PRIVILEGES", user="app")
print(paid, removed)
cluster.make_primary(replicas[0])
[(count,)] = wait_for("a read", lambda: cluster.sql("SELECT COUNT(*) FROM payment"))
wrong = ["an acknowledged payment is gone"] * (not failed(paid[1]) and not count)
wrong += ["a removed account logs in"] * (
    not any(map(failed, removed)) and not failed(cluster.ask("DO 0", user="gone"))
)
verdict(wrong, "; ".join(wrong) or "the next primary has all that was acknowledged")
