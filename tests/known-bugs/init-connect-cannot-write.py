"""On MariaDB an `init_connect` that writes a row, as for an audit of logins, fails the login. In the control it only reads."""

from lib import CONTROL, Cluster, failed, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE login (id INT AUTO_INCREMENT PRIMARY KEY)",
    "CREATE USER app IDENTIFIED BY 'p'",
    "GRANT SELECT, INSERT ON d.* TO app",
    f"SET GLOBAL init_connect = '{'DO (SELECT COUNT(*) FROM d.login)' if CONTROL else 'INSERT d.login VALUES ()'}'",
    user=None,
)
answer = cluster.ask("SELECT COUNT(*) FROM login", user="app")
verdict(failed(answer), f"a new session got {answer}")
