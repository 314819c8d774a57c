"""In each case the rules that read a statement's text miss something that replicas do not get, and all writes stop."""

import time

from lib import CONTROL, cases, run

TABLE = "CREATE TABLE t (id INT PRIMARY KEY)"


def oracle_parameter(cluster):
    """In this mode a parameter may be written :1."""
    cluster.script(
        TABLE,
        "SET sql_mode = ORACLE",
        f"EXECUTE IMMEDIATE 'ALTER TABLE t ADD b INT DEFAULT {'?' if CONTROL else ':1'}' USING 5",
    )


def event_variable(cluster):
    """A program's variable in backquotes passes for a column."""
    name = "n" if CONTROL else "`n`"
    cluster.script(
        "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1",
        f"BEGIN NOT ATOMIC DECLARE n INT DEFAULT 5; ALTER EVENT e ON SCHEDULE EVERY {name} DAY; END",
    )


def comment(cluster):
    """The server begins a comment at two dashes and a DEL, so the quotes in these hide the ? between them."""
    dashes = "-- " if CONTROL else "--\x7f"
    cluster.script(TABLE, f"""EXECUTE IMMEDIATE "ALTER TABLE t {dashes}'\n ADD b INT DEFAULT ? {dashes}'\n" USING 5""")


def blank(cluster):
    """In latin1, byte A0 is a blank."""
    gap = b" " if CONTROL else b"\xa0"
    cluster.script(
        "SET NAMES latin1",
        b"CREATE TABLE t (id INT PRIMARY KEY) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME"
        + gap
        + b"INTERVAL @@port SECOND",
    )


def nowait(cluster):
    """The same blank hides NOWAIT, and a reader's lock on the replicas fails the change there."""
    gap = b" " if CONTROL else b"\xa0"
    cluster.sql(TABLE)
    readers = [cluster.connect(m) for m in cluster.replicas()]
    [run(it, "LOCK TABLES t READ") for it in readers]
    cluster.script("SET NAMES latin1", b"ALTER TABLE t" + gap + b"NOWAIT" + gap + b"ADD b INT")
    time.sleep(1)
    [it.close() for it in readers if it.open]


cases(oracle_parameter, event_variable, comment, blank, nowait)
