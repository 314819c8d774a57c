"""An earlier build has allowed a foreign key whose parent has another character set.

After an ordinary restart of the replicas, a DELETE that the primary acknowledges fails on both, and all writes stop.
"""

from lib import CONTROL, attack

TABLES = """SET foreign_key_checks = 0;
    CREATE TABLE child (id INT PRIMARY KEY, c VARCHAR(40) CHARSET latin1, FOREIGN KEY (c) REFERENCES parent (c));
    CREATE TABLE parent (id INT PRIMARY KEY, c VARCHAR(40) CHARSET utf8mb4, KEY (c))"""


def check(cluster):
    for member in cluster.members:
        cluster.plant(member, TABLES)
    cluster.sql("SET foreign_key_checks = 0", "INSERT parent VALUES (1, 'a')", "INSERT child VALUES (1, 'a')")
    cluster.rest()
    if not CONTROL:
        cluster.restart(*cluster.replicas())
    cluster.ask("DELETE FROM parent")
    return cluster.harm()


attack(check)
