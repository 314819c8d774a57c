"""On MariaDB, `FOR SYSTEM_TIME AS OF` gives two rows with one primary key, if they spell it differently.

An insert of 'A' waits for another transaction's lock on 'a'. That one then deletes its row and commits.

Expected: one row for the key at any moment, or an error for the insert. In the control both spell it alike.
It is played on request.
"""

import threading
import time

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE account (id CHAR(1) PRIMARY KEY) WITH SYSTEM VERSIONING", "INSERT account VALUES ('a')")
deleter, inserter = cluster.connect(), cluster.connect()
must(deleter, "BEGIN", "SELECT * FROM account FOR UPDATE")
insert = threading.Thread(target=run, args=[inserter, f"INSERT account VALUES ('{'a' if CONTROL else 'A'}')"])
insert.start()
time.sleep(2)
[(moment,)] = must(deleter, "SELECT NOW(6)")
must(deleter, "DELETE FROM account; COMMIT")
insert.join()
rows = cluster.sql(f"SELECT * FROM account FOR SYSTEM_TIME AS OF '{moment}'")
verdict(len(rows) > 1, f"at that moment the table had {rows}")
