"""On MariaDB, `FOR SYSTEM_TIME AS OF` gives two rows with one value of a unique key that is not the primary one.

An insert of that value is slow, and the row that has it is deleted meanwhile.
Expected: one such row at any moment, or an error for the insert. In the control the primary keys are equal too.
It is played on request.
"""

import threading
import time

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, seat INT UNIQUE) WITH SYSTEM VERSIONING", "INSERT t VALUES (1, 7)")
deleter = cluster.connect()
insert = threading.Thread(
    target=run, args=[cluster.connect(), f"INSERT t VALUES ({1 if CONTROL else 2}, 7 + SLEEP(4))"]
)
insert.start()
time.sleep(2)
[(moment,)] = must(deleter, "SELECT NOW(6)")
must(deleter, "DELETE FROM t WHERE seat = 7")
insert.join()
rows = cluster.sql(f"SELECT * FROM t FOR SYSTEM_TIME AS OF '{moment}'")
verdict(len(rows) > 1, f"at that moment the table had {rows}")
