"""On MariaDB, exchanging the names of a column of `LIST COLUMNS` and another leaves the rows in their old partitions.

A migration fills a new column, and swaps it in by one `ALTER TABLE`, which is instant. Searches then miss rows. An `UPDATE` that
finds them by a scan commits on the primary, and the replicas cannot follow it. There is no fault.

Expected: the change is refused or moves the rows, and the members go on. The control says `ALGORITHM = COPY`.
"""

from lib import CONTROL, attack


def steps(cluster):
    cluster.sql(
        "CREATE TABLE entry (id INT, region INT, next INT, amount INT, PRIMARY KEY (id, region, next)) "
        "PARTITION BY LIST COLUMNS (region) (PARTITION one VALUES IN (1), PARTITION two VALUES IN (2))",
        "INSERT entry VALUES (1, 1, 2, 100), (2, 2, 2, 100)",
    )
    swap = "ALTER TABLE entry RENAME COLUMN region TO next, RENAME COLUMN next TO region"
    if cluster.ask(swap + ", ALGORITHM = COPY" * CONTROL):
        return cluster.harm()
    found = len(cluster.sql("SELECT id FROM entry WHERE region = 2"))
    cluster.ask("UPDATE entry SET amount = 2")
    harm = cluster.harm("SELECT SUM(amount) FROM entry")
    return (found != 2 or harm) and f"a search found {found} of 2 rows; {harm}"


attack(steps)
