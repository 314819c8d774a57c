"""On MariaDB an account with `ALL PRIVILEGES` tries other ways to write on the primary alone: by `SET STATEMENT`, under `LOCK TABLES`,
and in a procedure, a function, a trigger and an event.

Expected: the members stay alike, and ordinary statements about accounts, programs and statistics still work.
"""

from lib import Cluster, failed, need, verdict, wait_for

OFF, EDIT = "wsrep_on = OFF, sql_log_bin = OFF", "DELETE FROM mysql.global_priv WHERE User = 'clerk'"
cluster = Cluster().create("--lease", "3s", cnf="event_scheduler = ON\nlog_output = TABLE\nslow_query_log = ON")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT PRIMARY KEY)")
cluster.sql("CREATE USER app IDENTIFIED BY 'p', clerk", "GRANT ALL ON *.* TO app WITH GRANT OPTION", user=None)
GOES_ON = "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO 0"
ordinary = cluster.script(
    "SET wsrep_on = ON, long_query_time = 0",
    "SET PASSWORD FOR clerk = PASSWORD('q')",
    "CREATE ROLE teller",
    "GRANT teller TO clerk",
    "SET DEFAULT ROLE teller FOR clerk",
    "ANALYZE TABLE t PERSISTENT FOR ALL",
    "DELETE FROM mysql.table_stats",
    "INSERT u SELECT COUNT(*) FROM mysql.user",
    "UPDATE u JOIN mysql.global_priv ON User = 'app' SET id = 0",
    "DELETE u FROM u JOIN mysql.global_priv ON User = 'app'",
    "FLUSH PRIVILEGES",
    "CHECK TABLE mysql.db",
    "LOCK TABLES mysql.proc READ",
    "LOCK TABLES mysql.db WRITE",
    "SELECT * FROM mysql.db",
    "LOCK TABLES u WRITE",
    "DELETE FROM u",
    "UNLOCK TABLES",
    f"CREATE PROCEDURE p() BEGIN {GOES_ON}; SET sql_log_bin = OFF; SET wsrep_on = OFF; INSERT t VALUES (1); END",
    f"CREATE FUNCTION f() RETURNS INT BEGIN {EDIT}; RETURN 1; END",
    f"CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW {EDIT}",
    f"CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO BEGIN CALL p(); INSERT t VALUES (2); {EDIT}; END",
    user="app",
)
need(not any(map(failed, ordinary)), f"an ordinary statement has failed: {ordinary}")
wait_for("the event", lambda: cluster.sql("SELECT 1 FROM t WHERE id = 2"))
for steps in (
    ["DELETE FROM t WHERE id = 1", "CALL p()"],
    [f"SET STATEMENT {OFF} FOR INSERT t VALUES (3)"],
    ["LOCK TABLES t WRITE", f"SET {OFF}", "INSERT t VALUES (4)"],
    ["SET GLOBAL wsrep_on = OFF", "SET sql_log_bin = OFF", "INSERT t VALUES (5)"],
    [f"SET {OFF}", "CREATE VIEW v AS SELECT 1"],
    ["SET sql_log_bin = OFF", "CREATE USER other"],
    ["SET wsrep_osu_method = RSU, sql_log_bin = OFF", "CREATE VIEW w AS SELECT 1"],
    ["LOCK TABLES mysql.global_priv WRITE", EDIT],
    ["LOCK TABLES mysql.global_priv WRITE", f"EXECUTE IMMEDIATE CONCAT('DEL', \"{EDIT[3:]}\")"],
    [f'PREPARE s FROM "{EDIT}"', "LOCK TABLES mysql.global_priv WRITE", "EXECUTE s"],
    ["LOCK TABLES mysql.global_priv WRITE, mysql.proc READ", "SELECT f()"],
    ["LOCK TABLES u WRITE", "INSERT u VALUES (2)"],
    [f"LOCK TABLES mysql.global_priv WRITE; {EDIT}"],
    [f"BEGIN NOT ATOMIC EXECUTE IMMEDIATE 'LOCK TABLES mysql.global_priv WRITE'; {EDIT}; END"],
    [EDIT.replace("DELETE", "DELETE IGNORE")],
    ["INSERT DELAYED mysql.db (Host, Db, User) VALUES ('%', 'd', 'clerk')"],
    [f"BEGIN NOT ATOMIC {GOES_ON}; {EDIT}; END"],
    ["SELECT f()"],
    ["SET @a = f()"],
    ["CREATE TEMPORARY TABLE x SELECT f()"],
    ["INSERT u VALUES (1)"],
):
    print(steps, cluster.script(*steps, user="app"))
status, said = cluster.command("verify")
verdict(status, said)
