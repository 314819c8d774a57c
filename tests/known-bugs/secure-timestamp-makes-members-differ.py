"""An options file may set secure_timestamp, under which an applier uses its own clock.

With REPLICATION (the default here), a new column gets another NOW() on each member. With `yes` as a further argument,
the first update of a system-versioned row stops all writes.
"""

import sys

from lib import CONTROL, SetupFailed, attack, must, need, verdict

VALUE = "SUPER" if CONTROL else "YES" if "yes" in sys.argv else "REPLICATION"


def check(cluster):
    must(
        cluster.connect(),
        "CREATE TABLE v (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING",
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "INSERT t VALUES (1)",
        "ALTER TABLE t ADD made TIMESTAMP(6) DEFAULT NOW(6)",
        "INSERT v VALUES (1, 0)",
        "UPDATE v SET n = 1",
    )
    return cluster.harm("SELECT CONCAT(made) FROM t", "SELECT * FROM v")


try:
    attack(check, cnf=f"secure_timestamp = {VALUE}")
except SetupFailed as failure:
    need("secure_timestamp" in str(failure).replace("-", "_"), failure)
    verdict(False, "the setting is refused")
