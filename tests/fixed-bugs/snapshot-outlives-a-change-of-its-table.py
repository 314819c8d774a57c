"""On MariaDB, a snapshot from before a schema change shows the rows that it had, or gets 1412.

Each change meets a snapshot on every member, which then reads the table in several ways. A change that replaces no rows must refuse
no snapshot, and none may refuse another table, a write or the next transaction.
"""

from lib import MEMBERS, Cluster, failed, must, run, verdict

RANGES = "PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (3), PARTITION b VALUES LESS THAN (9))"
LISTS = "PARTITION BY LIST (id) (PARTITION a VALUES IN (1, 2), PARTITION b VALUES IN (3, 4))"
REPLACING = [
    ("", "TRUNCATE t"),
    ("", "DROP TABLE t; CREATE TABLE t LIKE spare"),
    ("", "DROP TABLE t; ALTER TABLE spare RENAME t"),
    ("", "DROP TABLE t; ALTER TABLE spare ADD c INT, RENAME t"),
    ("", "RENAME TABLE t TO aside, spare TO t, aside TO spare"),
    ("", "DELETE FROM t WHERE id = 1; OPTIMIZE TABLE t"),
    ("", "ALTER TABLE t MODIFY balance BIGINT"),
    ("", "ALTER TABLE t DROP balance, ADD balance INT DEFAULT 0"),
    ("", "ALTER TABLE t ADD c INT; UPDATE t SET c = balance; ALTER TABLE t CHANGE balance b INT, CHANGE c balance INT"),
    (LISTS, "ALTER TABLE t DROP PARTITION a"),
    (RANGES, "ALTER TABLE t TRUNCATE PARTITION a"),
    (RANGES, "ALTER TABLE t EXCHANGE PARTITION a WITH TABLE spare"),
    (RANGES, "ALTER TABLE t REORGANIZE PARTITION a, b INTO (PARTITION c VALUES LESS THAN (9))"),
    (RANGES, "ALTER TABLE t REMOVE PARTITIONING"),
]
HARMLESS = [
    ("", "ALTER TABLE t ADD c INT"),
    ("", "ALTER TABLE t ALTER balance SET DEFAULT 1, COMMENT 'c'"),
    ("", "ANALYZE TABLE t"),
    ("", "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.balance = 1"),
]
READS = {
    "SELECT SUM(balance) FROM t": 400,
    "SELECT SUM(balance) FROM t WHERE id = 1": 100,
    "SELECT total()": 400,
    "SELECT SUM(balance) FROM v": 400,
}
cluster, wrong = Cluster().create("--lease", "3s"), []
cluster.sql(
    "CREATE TABLE other (id INT PRIMARY KEY)",
    "CREATE FUNCTION total() RETURNS INT READS SQL DATA RETURN (SELECT SUM(balance) FROM t)",
)
for parts, change in REPLACING + HARMLESS:
    cluster.sql(
        "DROP TABLE IF EXISTS t, spare",
        f"CREATE TABLE t (id INT PRIMARY KEY, balance INT) {parts}",
        "CREATE TABLE spare (id INT PRIMARY KEY, balance INT)",
        "CREATE OR REPLACE VIEW v AS SELECT balance FROM t",
        "INSERT t SELECT seq, 100 FROM seq_1_to_4",
    )
    primary, _ = cluster.roles()
    sessions = {member: cluster.connect(member) for member in MEMBERS}
    for member, session in sessions.items():
        cluster.catch_up(member)
        must(session, "BEGIN", "SELECT * FROM other")
    cluster.sql(change)
    for member, session in sessions.items():
        cluster.catch_up(member)
        for query, expected in READS.items():
            found = run(session, query)
            # A function passes InnoDB's own 1412 on by the engine's number for it.
            if found != ((expected,),) and not (found in (1412, 159) and (parts, change) in REPLACING):
                wrong.append((change, member, query, found))
        # InnoDB itself refuses to search a table that is newer than the snapshot.
        writes = ["UPDATE t SET balance = 0 WHERE id = 4"] * (member == primary and "spare TO t" in change)
        for query in ["SELECT * FROM other", *writes, "ROLLBACK", "BEGIN", *READS, "COMMIT"]:
            if failed(found := run(session, query)):
                wrong.append((change, member, query, found))
        session.close()
verdict(wrong, f"{len(wrong)} wrong answers: {wrong[:9]}")
