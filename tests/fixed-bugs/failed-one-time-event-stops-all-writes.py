"""A one-time event whose statement fails stops all writes, until an operator acts.

A read-write user makes an event that runs once, and whose INSERT meets a duplicate key.
Expected: the event fails, and is dropped, as on a stock server.
What happens: the server's own DROP EVENT is logged with the body's error, 1062. It succeeds on the replicas, so both stop.
With `control` the INSERT succeeds.
"""

import time

from lib import CONTROL, attack, wait


def steps(cluster):
    cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "INSERT INTO payment VALUES (1)")
    time.sleep(3)
    cluster.sql(
        f"CREATE EVENT pay ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO INSERT INTO payment VALUES ({1 + CONTROL})"
    )
    wait(lambda: not cluster.sql("SHOW EVENTS"), 10)
    time.sleep(1)
    return cluster.harm("SELECT event_name FROM information_schema.events")


attack(steps, cnf="event_scheduler = ON")
