"""A new column with DEFAULT NOW(6) gets another value on each member, so no majority can mend them. Nothing is refused,
and the digests agree. The next update of such a row stops all writes.
"""

from lib import CONTROL, MEMBERS, cases

CHANGE = "ALTER TABLE t ADD made DATETIME(6) DEFAULT NOW(6)"


def fill(cluster, *statements):
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, a INT)", "INSERT INTO t VALUES (1, 1)")
    cluster.script(*statements)
    print("made:", *[cluster.ask("SELECT CONCAT(made) FROM t", m) for m in MEMBERS])
    cluster.ask("UPDATE t SET a = 2")


def in_statement(cluster):
    """To a replica, 0 means its own clock."""
    fill(cluster, CHANGE if CONTROL else f"SET STATEMENT timestamp = 0 FOR {CHANGE}")


def in_session(cluster):
    """So does a logged time of 0 seconds."""
    fill(cluster, f"SET timestamp = {1.5 if CONTROL else 0.5}", CHANGE)


cases(in_statement, in_session)
