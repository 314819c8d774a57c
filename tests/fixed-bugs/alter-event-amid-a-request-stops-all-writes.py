"""On MariaDB, `ALTER EVENT ... ON SCHEDULE ...;` stops both replicas, and so all writes, if anything follows it in the same request.

Migration tools send a whole file as one request. There is no fault, and every setting is the default.
The event's status is logged after the semicolon. With the case `comment`, only a comment follows.

Expected: the members go on, with the same event. With `control` nothing follows.

More cases: comment
"""

import sys

from lib import CONTROL, attack


def steps(cluster):
    cluster.sql("CREATE EVENT tidy ON SCHEDULE EVERY 1 DAY DO DO 1")
    rest = "" if CONTROL else "-- less often" if "comment" in sys.argv else "INSERT probe VALUES ()"
    print(cluster.ask(f"ALTER EVENT tidy ON SCHEDULE EVERY 2 DAY; {rest}"))
    return cluster.harm("SELECT status, interval_value FROM information_schema.events")


attack(steps)
