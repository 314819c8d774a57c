"""A one-time event that leaves its transaction open is committed by a stock MariaDB, and silently rolled back on Synod.

Expected: the stock server's rows. In the control the event ends with `COMMIT`.
"""

from lib import *

stock, cluster = Stock("stock", "--event-scheduler=ON"), Cluster().create("--lease", "3s", cnf="event_scheduler = ON")
stock.sql("CREATE DATABASE d")
rows = []
for session in (stock.connect(database="d"), cluster.connect()):
    body = f"SET autocommit = 0; INSERT payment VALUES (1); {'COMMIT;' * CONTROL}"
    must(
        session,
        "CREATE TABLE payment (id INT PRIMARY KEY)",
        f"CREATE EVENT pay ON SCHEDULE AT NOW() + INTERVAL 4 SECOND DO BEGIN {body} END",
    )
    wait_for("the event", lambda: not must(session, "SHOW EVENTS"))
    rows.append(must(session, "SELECT * FROM payment"))
verdict(rows[0] != rows[1], f"a stock server has {rows[0]}, and the cluster {rows[1]}")
