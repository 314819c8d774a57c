"""A plain SELECT with an alias is the first to open a table on the replicas. RENAME COLUMN of a JSON column then
succeeds on the primary, and fails on them with "Unknown column in 'CHECK'". With `one`, only one replica is read.

It depends on timing.
"""

import sys

from lib import CONTROL, attack


def check(cluster):
    cluster.sql("CREATE TABLE orders (id INT PRIMARY KEY, payload JSON)")
    for member in cluster.replicas()[: 1 if "one" in sys.argv else 2]:
        cluster.sql("SELECT * FROM orders" + ("" if CONTROL else " o"), member=member)
    cluster.ask("ALTER TABLE orders RENAME COLUMN payload TO details")
    return cluster.harm()


attack(check)
