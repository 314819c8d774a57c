"""Row store. Statements whose answers differ from those of MariaDB 10.11, run as docs/sql.md describes, and that the
page does not list. Each case has MariaDB's answer to its last statement: rows as text, or an error's number. A refusal
with 1235 or 1064 counts as right. With `control`, the same cases go to a stock server that already listens on PORT, as
root without a password.
"""

import pymysql
from lib import CONTROL, PORT, Cluster, verdict

CASES = [
    (["SELECT MAX(DATABASE()) < MAX('😀') FROM t"], "0"),
]


def answer_to(session, statement):
    try:
        (cursor := session.cursor()).execute(statement)
        return " ".join(row[0].decode() for row in cursor.fetchall())
    except pymysql.MySQLError as error:
        return error.args[0]


login = (
    dict(user="root") if CONTROL else Cluster().create(engine="rowstore", members=1) and dict(user="u", password="p")
)
different = 0
for statements, wanted in CASES:
    with pymysql.connect(host="127.0.0.1", port=PORT, autocommit=True, conv={}, use_unicode=False, **login) as session:
        for step in (
            "DROP DATABASE IF EXISTS differences",
            "CREATE DATABASE differences",
            "USE differences",
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, b BIGINT, d DECIMAL(12, 2), v VARCHAR(4))",
            "INSERT INTO t VALUES (1, 10, 100, 1.25, 'a'), (2, 20, 9007199254740993, -2.50, 'b')",
        ):
            assert answer_to(session, step) == "", step
        answers = [answer_to(session, statement) for statement in statements]
    if answers[-1] != wanted and not {1235, 1064} & set(answers):
        different += 1
        print(f"{statements}: {answers[-1]!r}, and MariaDB {wanted!r}")
verdict(different, f"{different} of {len(CASES)} cases differ")
