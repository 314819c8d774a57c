"""On MariaDB, other changes that copy nothing give rows another partition than they are in.

Expected: each is refused or moves the rows. Changes that leave the rows' places alone, and any of an empty table, are not refused.
"""

from lib import attack, failed, need

KEY, ROWS = "PARTITION BY KEY (a) PARTITIONS 4", 40
BIN = "MODIFY a VARCHAR(9) COLLATE utf8mb4_bin NOT NULL"
TEXT, FILL = "a VARCHAR(9) NOT NULL, b INT", f"(a, b) SELECT CONCAT('p', seq), seq FROM seq_1_to_{ROWS}"
NUMBERS = f"(a, b) SELECT IF(seq % 2, NULL, seq), seq FROM seq_1_to_{ROWS}"
LIST = "PARTITION BY LIST (a) (PARTITION n VALUES IN (NULL), PARTITION d DEFAULT)"
HARMFUL = [
    (f"({TEXT}, PRIMARY KEY (a)) PARTITION BY KEY () PARTITIONS 4", FILL, BIN),
    (
        f"({TEXT}) PARTITION BY RANGE (b) SUBPARTITION BY KEY (a) SUBPARTITIONS 4 (PARTITION p VALUES LESS THAN (99))",
        FILL,
        BIN,
    ),
    (
        f"({TEXT}) PARTITION BY RANGE COLUMNS (a) (PARTITION p VALUES LESS THAN ('Z'), PARTITION q VALUES LESS THAN (MAXVALUE))",
        FILL,
        BIN,
    ),
    (f"({TEXT}) {KEY}", FILL, "DROP a, ADD a VARCHAR(9) DEFAULT 'x'"),
    (f"({TEXT}) {KEY}", FILL, BIN + ", FORCE"),
    (f"(a INT, b INT) {LIST}", NUMBERS, "MODIFY a INT NOT NULL"),
    ("(a INT, b INT, v INT AS (a) STORED) PARTITION BY HASH (v) PARTITIONS 3", NUMBERS, "MODIFY v INT AS (b) STORED"),
]
HARMLESS = [
    (
        f"({TEXT}) {KEY}",
        FILL,
        "MODIFY a VARCHAR(20) NOT NULL COMMENT 'longer', RENAME COLUMN b TO c, ADD d INT FIRST, ADD KEY (a)",
    ),
    (f"({TEXT}) {KEY}", FILL, BIN + ", ALGORITHM = COPY"),
    (f"({TEXT}) {KEY}", FILL, "FORCE"),
    (f"({TEXT}) {KEY}", FILL + " WHERE FALSE", BIN),
    (f"({TEXT}, c VARCHAR(9)) {KEY}", FILL, "MODIFY c VARCHAR(9) COLLATE utf8mb4_bin"),
    (f"(a VARCHAR(9), b INT) {KEY}", FILL, "ADD PRIMARY KEY (b, a)"),
    (f"({TEXT}, PRIMARY KEY (a)) PARTITION BY KEY () PARTITIONS 4", FILL, "RENAME COLUMN b TO c"),
]


def steps(cluster):
    for case in HARMFUL + HARMLESS:
        table, rows, change = case
        cluster.sql("DROP TABLE IF EXISTS t", f"CREATE TABLE t {table}", f"INSERT t {rows}")
        _, answer = cluster.script(
            "SET sql_mode = " + ("''" if case in HARMFUL else "DEFAULT"), f"ALTER TABLE t {change}"
        )
        print(change, answer)
        need(case in HARMFUL or not failed(answer), f"{change} gets {answer}")
        checked = cluster.sql("ALTER TABLE t CHECK PARTITION ALL")
        if checked[-1][-1] != "OK":
            return f"after {change}: {checked}"
    return cluster.harm()


attack(steps)
