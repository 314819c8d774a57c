"""On MariaDB, a new collation for a partitioning column leaves the rows in their old partitions, as the change is instant.

Searches then miss rows, with no error.
There is no fault, and every setting is the default.

Expected: the change is refused or moves the rows, and the members go on. The control says `ALGORITHM = COPY`.
"""

from lib import CONTROL, attack


def steps(cluster):
    cluster.sql(
        "CREATE TABLE entry (id INT, payer VARCHAR(9), amount INT, KEY (id)) PARTITION BY KEY (payer) PARTITIONS 4",
        "INSERT entry SELECT seq, CONCAT('payer', seq), 1 FROM seq_1_to_40",
    )
    change = "ALTER TABLE entry CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin" + ", ALGORITHM = COPY" * CONTROL
    print(cluster.ask(change))
    missed = cluster.script(*[f"SELECT id FROM entry WHERE payer = 'payer{n}'" for n in range(1, 41)]).count(())
    print(cluster.ask("UPDATE entry SET amount = 2"))
    harm = cluster.harm("SELECT SUM(amount) FROM entry")
    return (missed or harm) and f"{missed} of 40 searches found nothing; {harm}"


attack(steps)
