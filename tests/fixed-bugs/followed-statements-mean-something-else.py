"""The old server logs statements that mean their sender, and rows that it has rolled back, in many spellings.

Expected: the cut-over finds the two the same. The control sends none of them.
"""

from lib import CONTROL, must, verdict
from moving import OldMariaDB

TEMPORARY = "CREATE TEMPORARY TABLE w (i INT)"
WORK = [
    "/* console */ CREATE ROLE first -- a remark",
    "CREATE OR REPLACE ROLE second",
    "SET STATEMENT foreign_key_checks = 1 FOR CREATE ROLE third WITH ADMIN CURRENT_USER()",
    "/*!100000 CREATE ROLE fourth */",
    "SET ROLE first; CREATE ROLE fifth WITH ADMIN CURRENT_ROLE",
    "GRANT SELECT, INSERT ON d.t TO app, current_user; REVOKE INSERT ON d.t FROM CURRENT_USER ()",
    "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1; SET STATEMENT foreign_key_checks = 1 FOR ALTER/**/EVENT e COMMENT 'x'",
    f"BEGIN; INSERT t VALUES (1); {TEMPORARY}; INSERT t VALUES (2); ROLLBACK",
    f"BEGIN; SAVEPOINT a; {TEMPORARY}; INSERT t VALUES (3); ROLLBACK TO a; INSERT t VALUES (4); COMMIT",
    f"""BEGIN; INSERT t VALUES (5); {TEMPORARY}; SAVEPOINT a; INSERT t VALUES (6); SAVEPOINT b; INSERT t VALUES (7);
        SAVEPOINT A; INSERT t VALUES (8); ROLLBACK TO a; SET sql_mode = ANSI_QUOTES; ROLLBACK TO B; INSERT t VALUES (9);
        ROLLBACK TO b; INSERT t VALUES (10); COMMIT""",
    "CREATE TEMPORARY TABLE t (i INT); CREATE INDEX i ON t (i); TRUNCATE t; ALTER TABLE t RENAME u; DROP TABLE u",
    "CREATE SEQUENCE down INCREMENT -1 NOCACHE; INSERT t VALUES (NEXTVAL(down)), (NEXTVAL(down)); DO NEXTVAL(down)",
    "SET binlog_alter_two_phase = 1; ALTER TABLE t ADD n INT, FORCE",
]
old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)", "GRANT ALL ON *.* TO boss IDENTIFIED BY 'p' WITH GRANT OPTION")
cluster = old.adopt()
for work in WORK * (not CONTROL):
    must(old.login("boss"), work)
status, said = old.cut_over()
verdict(status, said[said.find("error") :] if status else "the cut-over succeeded")
