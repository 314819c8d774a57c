"""On MariaDB a statement ends in an ordinary error, and has destroyed data all the same.

Expected: such an error means "That statement did nothing". One that has committed a part of its work ends in 1180.
Seen: a column or a table is gone. The control's statements fail before their first effect.
"""

from lib import CONTROL, Cluster, failed, must, run, verdict

cluster = Cluster().create("--lease", "3s")
session = cluster.connect()
must(
    session,
    "CREATE TABLE a (id INT PRIMARY KEY, note INT); INSERT a VALUES (1, 7)",
    "CREATE TABLE b LIKE a; INSERT b VALUES (1, 7)",
    "CREATE TEMPORARY TABLE c (id INT PRIMARY KEY, note INT); INSERT c VALUES (1, 7)",
    "SET foreign_key_checks = 0",
    "CREATE TABLE child (id INT PRIMARY KEY, of_parent VARCHAR(9), FOREIGN KEY (of_parent) REFERENCES parent (id))",
    "SET foreign_key_checks = 1",
)
wrong = []
for table, sql, harmless in (
    ("a", "ALTER TABLE a DROP note, RENAME TO parent", "ALTER TABLE a DROP note, RENAME TO child"),
    ("b", "DROP TABLE b, missing", "DROP TABLE missing"),
    ("c", "CREATE OR REPLACE TEMPORARY TABLE c (note INT) ENGINE = MEMORY", "CREATE TEMPORARY TABLE c (note INT)"),
):
    answer = run(session, harmless if CONTROL else sql)
    if failed(answer) and answer != 1180 and run(session, f"SELECT note FROM {table}") in (1054, 1146):
        wrong.append(f"`{sql}` got {answer}, and the notes are gone")
verdict(wrong, "; ".join(wrong) or "no failed statement has changed anything")
