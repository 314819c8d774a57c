"""Row store. Statements whose answers differ from those of MariaDB 10.11, run as docs/sql.md describes, and that the
page does not list. Each case has MariaDB's answer to its last statement: rows as text, or an error's number. A refusal
with 1235 or 1064 counts as right. With `control`, the same cases go to a stock server that already listens on PORT, as
root without a password.
"""

import struct

import pymysql
from lib import CONTROL, PORT, Cluster, verdict

BIGINT_NULL, UNSIGNED_20, UNSIGNED_MAX = (
    (b"\1", b"\x08\0", b""),
    (b"\0", b"\x08\x80", struct.pack("<Q", 20)),
    (b"\0", b"\x08\x80", b"\xff" * 8),
)
CASES = [
    (
        [("UPDATE t SET b = COALESCE(b + ?, b) WHERE id = 2", BIGINT_NULL), "SELECT b FROM t WHERE id = 2"],
        "9007199254740993",
    ),
    (["DELETE FROM t WHERE id = 1 /*!100000 AND a = 77 */", "SELECT id FROM t ORDER BY id"], "1 2"),
    (["DELETE FROM t WHERE id = 1 /*M! AND a = 77 */", "SELECT id FROM t ORDER BY id"], "1 2"),
    (["DELETE FROM t WHERE id = 1 /*!80000 OR id = 2 */", "SELECT id FROM t ORDER BY id"], "2"),
    (
        [
            "SET autocommit = 0",
            "DELETE FROM t WHERE id = 1",
            "SET autocommit = 1, autocommit = 0",
            "ROLLBACK",
            "SELECT id FROM t",
        ],
        "2",
    ),
    (["SELECT id FROM t WHERE d / 3 IN (0.416667)"], "1"),
    (["SELECT id FROM t WHERE d / 3 * 3 >= 1.25e0"], ""),
    (["CREATE TABLE c (k VARCHAR(4) PRIMARY KEY) COLLATE=utf8mb4_bin", "INSERT INTO c VALUES ('a'), ('a ')"], 1062),
    (["CREATE TABLE c (k VARCHAR(4) PRIMARY KEY) CHARSET=utf8mb4", "INSERT INTO c VALUES ('a'), ('A')"], 1062),
    (["SET collation_connection = utf8mb4_general_ci", "SELECT 'a' = 'A'"], "1"),
    (["SELECT N'a' = N'A'"], "1"),
    (["SELECT id FROM t WHERE id = 1.0000000000000000000000000000000000000001"], ""),
    (["SELECT 9007199254740993.0 = '9007199254740992'"], "1"),
    (["SELECT COALESCE(d + NULL, d) FROM t WHERE id = 2"], "-2.50"),
    (["SELECT -(0 - 5) * 9223372036854775807"], "46116860184273879035"),
    ([("UPDATE t SET a = a - ? WHERE id = 1", UNSIGNED_20)], 1690),
    ([("DELETE FROM t WHERE id = ?", UNSIGNED_MAX)], ""),
    (["UPDATE t SET a = '1e-400' WHERE id = 1"], 1265),
    (["UPDATE t SET v = 'abcd\\n' WHERE id = 1"], ""),
    (["UPDATE t SET id = DEFAULT WHERE id = 77"], 1364),
    (["SELECT id, a AS id FROM t ORDER BY id"], 1052),
    (["SELECT COUNT(*) FROM t ORDER BY id"], 1140),
    (["SELECT 2 IN (2) * 5"], 1064),
    (["DELETE FROM t z WHERE z.id = 1"], 1064),
    (["SET TRANSACTION READ ONLY", "COMMIT", "DELETE FROM t"], ""),
    (["SET sql_select_limit = 1", "DESCRIBE t"], "id"),
    (["SELECT 0b1000001"], "A"),
    (["SELECT DATE '2020-01-01'"], "2020-01-01"),
    (["SELECT CURRENT_DATE IS NULL"], "0"),
    (["SELECT SQL_NO_CACHE a FROM t WHERE id = 1"], "10"),
    (["SET sql_safe_updates = 1"], ""),
]


def answer_to(session, statement):
    try:
        if isinstance(statement, str):
            (cursor := session.cursor()).execute(statement)
            return " ".join(row[0].decode() for row in cursor.fetchall())
        text, (nulls, kind, value) = statement
        session._execute_command(0x16, text)
        number = session._read_packet().get_all_data()[1:5]
        session._read_packet(), session._read_packet()
        session._execute_command(0x17, number + b"\0\1\0\0\0" + nulls + b"\1" + kind + value)
        session._read_packet()
        return ""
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
