"""Replicas open the triggers of a child that the primary has not opened, and fail on the record if one is broken."""

from lib import CONTROL, attack, must, run


def check(cluster):
    session = cluster.connect()
    must(
        session,
        "CREATE TABLE parent (id INT PRIMARY KEY, n INT)",
        "INSERT parent VALUES (1, 0)",
        "CREATE TABLE child (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES parent (id) ON DELETE CASCADE)",
        "CREATE TABLE r (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (5), PARTITION p1 VALUES LESS THAN (9))",
        "CREATE VIEW v AS SELECT * FROM r PARTITION (p0)",
        "CREATE TRIGGER g BEFORE UPDATE ON child FOR EACH ROW SET @n = (SELECT COUNT(*) FROM v)",
    )
    if not CONTROL:
        must(session, "ALTER TABLE r DROP PARTITION p0")
    print("the update:", run(session, "UPDATE parent SET n = 1"))
    return cluster.harm("SELECT * FROM parent")


attack(check)
