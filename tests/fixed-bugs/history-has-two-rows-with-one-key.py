"""On MariaDB, `FOR SYSTEM_TIME AS OF` gives two rows with one primary key, and so counts a balance twice.

An insert waits for another transaction's lock on its key. That one then deletes the row and commits.

Expected: one row for the key at any moment, or an error for the insert, as an `UPDATE` or a `REPLACE` would get.
Seen: the new row is dated before the end of the old. In the control the insert is sent after the deletion.
With `update` another row is given the key.

More cases: update
"""

import sys
import threading
import time

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT) WITH SYSTEM VERSIONING",
    "INSERT account VALUES (1, 100), (2, 70)",
)
TAKE = "UPDATE account SET id = 1 WHERE id = 2" if "update" in sys.argv else "INSERT account VALUES (1, 70)"
deleter, inserter = cluster.connect(), cluster.connect()
must(deleter, "BEGIN", "SELECT * FROM account WHERE id = 1 FOR UPDATE")
insert = threading.Thread(target=lambda: print("the insert:", run(inserter, TAKE)))
if not CONTROL:
    insert.start()
time.sleep(2)
[(moment,)] = must(deleter, "SELECT NOW(6)")
print("the deletion:", run(deleter, "DELETE FROM account WHERE id = 1; COMMIT"))
if CONTROL:
    insert.start()
insert.join()
rows = cluster.sql(f"SELECT * FROM account FOR SYSTEM_TIME AS OF '{moment}' WHERE id = 1")
verdict(len(rows) > 1, f"at that moment the table had {rows}")
