"""A filtered binlog replica that keeps a binlog follows every kind of function and `ALTER SEQUENCE`, and keeps to its filter.
A replica without a binlog gets the cluster's very definitions.
"""

from clientkit import compare, replica_by_the_manual
from lib import Cluster, Stock, verdict

cluster = Cluster().create("--lease", "3s", members=1)
logging = replica_by_the_manual(cluster, "--log-bin=own", "--replicate-wild-do-table=d.%")
plain = Stock("plain", "--server-id=77")
plain.replicate(cluster)
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY)",
    "CREATE FUNCTION a (x DECIMAL(9, 2) /* ) */,\n y INT) RETURNS ENUM('é', 'b') COMMENT 'it''s' RETURN 'é'",
    "create or replace function b() returns int modifies sql data begin insert into t values (1); return 1; end",
    "CREATE FUNCTION IF NOT EXISTS c() RETURNS INT DETERMINISTIC MODIFIES SQL DATA RETURN 1",
    "CREATE AGGREGATE FUNCTION e(x INT) RETURNS INT SQL SECURITY INVOKER "
    "BEGIN DECLARE CONTINUE HANDLER FOR NOT FOUND RETURN 1; LOOP FETCH GROUP NEXT ROW; END LOOP; END",
    "CREATE FUNCTION f() RETURNS INT NO SQL RETURN 1",
    "CREATE PROCEDURE p() MODIFIES SQL DATA SELECT 1",
    "CREATE SEQUENCE s NOCACHE",
    "ALTER SEQUENCE s INCREMENT BY 7 MAXVALUE 9000 NOCACHE RESTART 5000",
    "SELECT NEXTVAL(s)",
    "ALTER SEQUENCE s NOCACHE RESTART 20",
    "CREATE DATABASE unseen",
    "CREATE SEQUENCE unseen.s NOCACHE",
    "ALTER SEQUENCE unseen.s NOCACHE RESTART 3",
    "SET sql_mode = ORACLE",
    "CREATE FUNCTION o RETURN INT AS BEGIN RETURN 1; END",
)
cluster.sql("CREATE FUNCTION l() RETURNS CHAR(9) RETURN 'Zürich'", charset="latin1")
ROUTINES = "SELECT name, param_list, returns, body, definer, sql_mode, comment, security_type, character_set_client"
wrong = [
    compare(cluster, logging, "SELECT * FROM s"),
    compare(cluster, plain, "SELECT * FROM s"),
    compare(cluster, logging, f"{ROUTINES}, is_deterministic FROM mysql.proc WHERE db = 'd' ORDER BY 1"),
    compare(cluster, plain, f"{ROUTINES}, sql_data_access FROM mysql.proc WHERE db = 'd' ORDER BY 1"),
    logging.sql("SHOW DATABASES LIKE 'unseen'"),
]
verdict(any(wrong), wrong)
