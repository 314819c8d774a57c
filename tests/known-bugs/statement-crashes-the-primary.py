"""Statements of a read-write user that crash the primary, and a stock 10.11.19 too. Name one case as a further
argument, or none for all.

A case counts as gone if the primary lives, whether its statements succeed or are refused. A control leaves out the last
one.
"""

import sys
import time

from lib import CONTROL, attack, must, run

CHAIN = ["CREATE TABLE p (id INT PRIMARY KEY)", "INSERT p VALUES (1)"]
CASES = {
    # A statement that has run once does not open a child that a migration has added since. A procedure is no different.
    "new-child": CHAIN
    + [
        "CREATE TABLE older (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE)",
        "PREPARE s FROM 'DELETE FROM p WHERE id = ?'",
        "EXECUTE s USING 0",
        "CREATE TABLE c (id INT PRIMARY KEY, a INT, v INT AS (id + 1), KEY (v), FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE)",
        "INSERT c (id, a) VALUES (1, 1)",
        "EXECUTE s USING 1",
    ],
    # The server has not opened `g`, whose virtual column InnoDB must compute.
    "set-null": CHAIN
    + [
        "CREATE TABLE c (id INT PRIMARY KEY, a INT, KEY (a), FOREIGN KEY (a) REFERENCES p (id) ON DELETE SET NULL)",
        "INSERT c VALUES (1, 1)",
        "CREATE TABLE g (id INT PRIMARY KEY, a INT, b INT, v INT AS (b + 1), KEY (a), KEY (v, a), FOREIGN KEY (a) REFERENCES c (a) ON UPDATE CASCADE)",
        "INSERT g (id, a, b) VALUES (1, 1, 1)",
        "DELETE FROM p",
    ],
    # The cascade would put NULL in a primary key, and should fail with 1451.
    "null-into-hashed": CHAIN
    + [
        "SET foreign_key_checks = 0",
        "CREATE TABLE g (id INT PRIMARY KEY, n INT, UNIQUE (n) USING HASH, FOREIGN KEY (id) REFERENCES c (a) ON UPDATE CASCADE)",
        "CREATE TABLE c (id INT PRIMARY KEY, a INT UNIQUE, FOREIGN KEY (a) REFERENCES p (id) ON UPDATE SET NULL)",
        "SET foreign_key_checks = 1",
        "INSERT c VALUES (1, 1)",
        "INSERT g VALUES (1, 4)",
        "UPDATE p SET id = 2",
    ],
    "temporary-nextval": [
        "CREATE SEQUENCE q NOCACHE",
        "CREATE FUNCTION f() RETURNS INT BEGIN CREATE TEMPORARY TABLE s (id INT DEFAULT NEXTVAL(q)); INSERT s VALUES (); RETURN 1; END",
        "SELECT f()",
    ],
    "portion-in-trigger": [
        "CREATE TABLE t (id INT, a INT, b INT UNIQUE, s DATE DEFAULT '2020-01-01', e DATE DEFAULT '2020-01-09', PERIOD FOR p (s, e), PRIMARY KEY (id, s))",
        "CREATE TABLE u LIKE t",
        "INSERT t (id, a, b) VALUES (1, 1, 0)",
        "INSERT u (id, a) VALUES (6, 7)",
        (
            "CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; "
            "UPDATE t FOR PORTION OF p FROM '2020-01-04' TO '2020-01-06' SET a = a WHERE id = 1; END"
        ),
        "DELETE FROM u FOR PORTION OF p FROM '2020-01-04' TO '2020-01-08'; INSERT u (id) VALUES (7)",
    ],
}


def check(cluster):
    crashes = []
    for name in [it for it in CASES if it in sys.argv] or CASES:
        cluster.synod("up")
        database, before = name.replace("-", "_"), cluster.output().count("got signal")
        with cluster.connect() as session:
            must(session, f"CREATE DATABASE {database}", f"USE {database}")
            answers = [run(session, it) for it in CASES[name][: -1 if CONTROL else None]]
        print(name, answers[-1])
        time.sleep(3)
        if cluster.output().count("got signal") > before:
            crashes.append(name)
    return crashes and f"these crashed the primary: {', '.join(crashes)}"


attack(check)
