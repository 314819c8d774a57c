"""A MariaDB member is upgraded from 4d1d0fb, rolled back, and upgraded again. The documented seed then lacks routines
and triggers.

That build makes the configured accounts anew at each start, with fewer rights, and leaves `mysql.synod_users` alone,
which still says that they are up to date. This script does the same by hand, so that it needs no such build.
"""

from lib import CONTROL, PORT, Cluster, command, user_entry, verdict

cluster = Cluster().create(members=1, users=user_entry("warehouse", "w", 'access = "read-only"\nbinlog = true'))
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY)",
    "CREATE PROCEDURE the_procedure() SELECT 1",
    "CREATE TRIGGER the_trigger BEFORE INSERT ON t FOR EACH ROW SET @a = 1",
)
if not CONTROL:
    cluster.plant(
        1,
        "CREATE OR REPLACE USER warehouse IDENTIFIED BY 'w'; GRANT SELECT, SHOW VIEW ON `%`.* TO warehouse; GRANT REPLICATION SLAVE ON *.* TO warehouse",
    )
cluster.restart(1)
options = "--single-transaction --master-data=2 --gtid --routines --triggers --databases d"
status, seed = command("mariadb-dump", "-h127.0.0.1", f"-P{PORT + 20}", "-uwarehouse", "-pw", *options.split())
lacking = [name for name in ("the_procedure", "the_trigger") if name not in seed]
verdict(lacking, f"the dump exits with {status}, and lacks {lacking or 'nothing'}")
