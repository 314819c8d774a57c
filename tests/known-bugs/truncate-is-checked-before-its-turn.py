"""A TRUNCATE passes its check while the change that gives its table an unfit parent still waits for the replicas. It
then fails on the primary alone, whose cache takes the key for fit from then on.

It depends on timing.
"""

import threading

from lib import CONTROL, attack, run


def check(cluster):
    cluster.sql(
        "CREATE TABLE p (id INT PRIMARY KEY, k CHAR(9), KEY (k))",
        "CREATE TABLE slow (id INT PRIMARY KEY)",
        "CREATE TABLE c (id INT PRIMARY KEY, a CHAR(9), FOREIGN KEY (a) REFERENCES p (k))",
    )
    # These locks keep the replicas in the next change for a second or two, and so the one after it waits.
    readers = [cluster.connect(m) for m in cluster.replicas()]
    [run(it, "LOCK TABLES slow READ") for it in readers]
    cluster.sql("CREATE TRIGGER g BEFORE INSERT ON slow FOR EACH ROW DO 1")
    replacing = threading.Thread(
        target=cluster.script,
        args=[
            "SET foreign_key_checks = 0",
            "CREATE OR REPLACE TABLE p (id INT PRIMARY KEY, k CHAR(9) COLLATE utf8mb4_bin, KEY (k))",
        ],
    )
    replacing.start()
    replacing.join(None if CONTROL else 0.4)
    answer = cluster.ask("TRUNCATE c")
    replacing.join()
    cluster.script("INSERT INTO p VALUES (1, 5)", "INSERT INTO c VALUES (1, 5)")
    harm = cluster.harm()
    return harm and f"TRUNCATE gave {answer}; {harm}"


attack(check)
