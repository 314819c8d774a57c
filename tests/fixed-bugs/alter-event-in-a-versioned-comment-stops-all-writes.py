"""On MariaDB, a stored program that executes `/*!50106 ALTER EVENT ... */` stops both replicas, and so all writes.

The logged text keeps the comment's end, and lacks its start.

Expected: it runs or is refused, and the members go on. With `control` the statement is in no comment.
"""

from lib import CONTROL, attack


def steps(cluster):
    statement = "ALTER EVENT tidy DISABLE" if CONTROL else "/*!50106 ALTER EVENT tidy DISABLE */"
    cluster.sql(
        "CREATE EVENT tidy ON SCHEDULE EVERY 1 DAY DO DO 1",
        f"CREATE PROCEDURE pause() EXECUTE IMMEDIATE '{statement}'",
    )
    print(cluster.ask("CALL pause()"))
    return cluster.harm("SELECT status FROM information_schema.events")


attack(steps)
