"""On MariaDB, a dump of a system-versioned table with its history gets 1205 at every load, if a row was deleted since.

The load has dropped the table by then, and leaves it empty. With `key` no dump is made: a key that is not versioned
is changed, and cannot be changed back.

Expected: both accounts are back. In the control nothing is deleted or changed.

More cases: key
"""

import sys

from lib import CONTROL, Cluster, command, succeed, verdict

cluster = Cluster().create("--lease", "3s", members=1)
unversioned = "WITHOUT SYSTEM VERSIONING" * ("key" in sys.argv)
cluster.sql(
    f"CREATE TABLE account (id INT PRIMARY KEY {unversioned}, balance INT) WITH SYSTEM VERSIONING",
    "INSERT account VALUES (1, 100), (2, 70)",
)
if unversioned:
    cluster.sql("DO 0" if CONTROL else "UPDATE account SET id = 3 WHERE id = 2")
    answer = cluster.ask("UPDATE account SET id = 2 WHERE id = 3")
else:
    login = ("--no-defaults", "-h127.0.0.1", f"-P{cluster.port}", "-uu", "-pp")
    dump = succeed(command("mariadb-dump", *login, "--dump-history", "--single-transaction", "d"))
    cluster.sql("DO 0" if CONTROL else "DELETE FROM account WHERE id = 2")
    answer = command("mariadb", *login, "d", input=dump)[1].rpartition("\n")[2]
rows = cluster.sql("SELECT * FROM account ORDER BY id")
verdict(rows != ((1, 100), (2, 70)), f"the answer was {answer or 'OK'}, and the table has {rows}")
