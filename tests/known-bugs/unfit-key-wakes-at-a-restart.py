"""A foreign key whose parent has another character set is dead on a running server, and enforced once that has
restarted.

So after an ordinary restart of the replicas, a DELETE that the primary acknowledges fails on both, and all writes stop.
"""

from lib import CONTROL, attack, need


def check(cluster):
    # Every dump turns the checks off, and also makes children before their parents.
    made = cluster.script(
        "SET foreign_key_checks = 0",
        "CREATE TABLE child (id INT PRIMARY KEY, c VARCHAR(40) CHARSET latin1, FOREIGN KEY (c) REFERENCES parent (c))",
        "CREATE TABLE parent (id INT PRIMARY KEY, c VARCHAR(40) CHARSET utf8mb4, KEY (c))",
        "INSERT parent VALUES (1, 'a')",
        "INSERT child VALUES (1, 'a')",
    )
    if 1235 in made:
        return None
    need(not any(made), made)
    cluster.rest()
    if not CONTROL:
        cluster.restart(*cluster.replicas())
    cluster.ask("DELETE FROM parent")
    return cluster.harm()


attack(check)
