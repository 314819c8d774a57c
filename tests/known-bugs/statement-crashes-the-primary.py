"""Statements of a read-write user that crash the primary, and a stock 10.11.19 too. Name one case as a further
argument, or none for all.

A case counts as gone if the primary lives, whether its statements succeed or are refused. A control leaves out the last
one.
"""

import sys
import time

from lib import CONTROL, attack, must, run

CASES = {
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
