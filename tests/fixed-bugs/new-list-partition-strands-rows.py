"""On MariaDB, `ADD PARTITION` beside a `DEFAULT` partition leaves the rows of its values where they were, as on a stock server.

A search for such a value then misses them. An `UPDATE` that finds them by a scan commits on the primary, and stops both replicas,
which look in the new partition. There is no fault, and every setting is the default.

Expected: the change is refused or moves the rows, and the members go on. The control splits the partition with `REORGANIZE`.
The case `delete` deletes the rows, `other` gives the value to another partition by `REORGANIZE`, and `read` only searches.
`convert` adds a table as the partition, and `allowed` makes the changes that strand nothing.

More cases: delete, other, read, convert, allowed
"""

import sys

from lib import CONTROL, attack


def steps(cluster):
    cluster.sql(
        "CREATE TABLE account (id INT, region INT, balance INT, PRIMARY KEY (id, region)) "
        "PARTITION BY LIST (region) (PARTITION one VALUES IN (1), PARTITION rest DEFAULT)",
        "INSERT account VALUES (1, 1, 100), (2, 2, 100), (3, 3, 100)",
    )
    change = "ADD PARTITION (PARTITION two VALUES IN (2))"
    if "other" in sys.argv:
        change = "REORGANIZE PARTITION one INTO (PARTITION one VALUES IN (1, 2))"
    if "convert" in sys.argv:
        cluster.sql("CREATE TABLE spare LIKE account", "ALTER TABLE spare REMOVE PARTITIONING")
        change = "CONVERT TABLE spare TO PARTITION two VALUES IN (2)"
    if "allowed" in sys.argv:
        cluster.sql(
            "ALTER TABLE account REORGANIZE PARTITION `REST` INTO (PARTITION two VALUES IN (2, 3), PARTITION `a b` DEFAULT)",
            "ALTER TABLE account ADD PARTITION (PARTITION four VALUES IN (4))",
        )
    if CONTROL:
        change = "REORGANIZE PARTITION rest INTO (PARTITION two VALUES IN (2), PARTITION rest DEFAULT)"
    print(cluster.ask(f"ALTER TABLE account {change}"))
    if "read" in sys.argv:
        return not cluster.sql("SELECT * FROM account WHERE id = 2 AND region = 2") and "account 2 is not found"
    write = "DELETE FROM account" if "delete" in sys.argv else "UPDATE account SET balance = balance + 1"
    print(cluster.ask(f"{write} WHERE id = 2"))
    return cluster.harm("SELECT * FROM account ORDER BY id")


attack(steps)
