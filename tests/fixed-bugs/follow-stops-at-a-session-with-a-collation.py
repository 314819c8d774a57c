"""`synod follow` stops at ordinary work that the cluster does not refuse, and of which `synod check` says nothing. The cases:

    (none)     any schema change after `SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci`, which many frameworks send as they connect
    rollback   a transaction that has made a temporary table, and rolls back to a savepoint
    routine    `CREATE PROCEDURE` by a user who gets the right to run it automatically; then every cut-over refuses
    sequence   two statements that draw from one sequence, and end in the other order; then every cut-over refuses

Expected: the cut-over succeeds. The control leaves out `COLLATE`.

More cases: rollback, routine, sequence
"""

import sys
import threading
import time

from lib import CONTROL, must, verdict
from moving import OldMariaDB

old = OldMariaDB()
old.sql(
    "CREATE TABLE d.t (id INT PRIMARY KEY, v INT)",
    "CREATE SEQUENCE d.s NOCACHE",
    "GRANT SELECT, CREATE ROUTINE ON d.* TO developer IDENTIFIED BY 'p'",
)
cluster = old.adopt()
case = "control" if CONTROL else [*sys.argv[3:], "collation"][0]
if case == "rollback":
    steps = "BEGIN; CREATE TEMPORARY TABLE w (i INT); INSERT t VALUES (1, 1); SAVEPOINT a; INSERT t VALUES (2, 2)"
    must(old.login(), steps, "ROLLBACK TO a", "COMMIT")
elif case == "routine":
    must(old.login("developer"), "CREATE PROCEDURE p() SELECT 1")
elif case == "sequence":
    slow = threading.Thread(target=must, args=[old.login(), "INSERT t VALUES (NEXTVAL(s), SLEEP(2))"])
    slow.start()
    time.sleep(1)
    must(old.login(), "INSERT t VALUES (NEXTVAL(s), 0)")
    slow.join()
else:
    must(old.login(), "SET NAMES utf8mb4" + " COLLATE utf8mb4_unicode_ci" * (not CONTROL), "TRUNCATE t")
status, said = old.cut_over()
verdict(status, said[said.find("error") :] if status else "the cut-over succeeded")
