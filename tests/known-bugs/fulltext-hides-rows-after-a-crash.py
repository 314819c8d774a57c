"""On MariaDB, a member that has crashed can lack rows in its FULLTEXT index. This is InnoDB's own fault.

A start reads only the rows whose numbers are above the saved one. Here a transaction is open while InnoDB saves a later
row. Its commit has InnoDB save again, but that is over before the last of its long rows has been read.

In the control that transaction commits first.

It depends on timing.
"""

from lib import CONTROL, Cluster, must, verdict, wait_for

TABLES = [f"t{number}" for number in range(6)]
SAVED = "SELECT VALUE > 0 FROM information_schema.INNODB_FT_CONFIG WHERE `KEY` = 'synced_doc_id'"
LATE = "INSERT {} SELECT seq, CONCAT('fresh', REPEAT(' a', 200000)) FROM seq_1_to_20"

cluster = Cluster().create(members=1)
for table in TABLES:
    cluster.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, t MEDIUMTEXT, FULLTEXT (t))")
    with cluster.connect() as session:
        must(session, "DO 0" if CONTROL else "BEGIN", LATE.format(table))
        cluster.sql(f"INSERT {table} SELECT 21, GROUP_CONCAT(MD5(seq)) FROM seq_1_to_10000")
        choose = f"SET GLOBAL innodb_ft_aux_table = 'd/{table}'"
        wait_for("InnoDB to save", lambda choose=choose: cluster.sql(choose, SAVED, user=None)[0][0])
        must(session, "COMMIT")
cluster.sql("FLUSH LOCAL ENGINE LOGS", user=None)

cluster.kill("m1/store")
cluster.start(1, parts=["store"])
cluster.roles()
seen = [cluster.sql(f"SELECT COUNT(*) FROM {table} WHERE MATCH (t) AGAINST ('fresh')")[0][0] for table in TABLES]
verdict(set(seen) != {20}, f"of 20 rows in each table a search finds {seen}")
