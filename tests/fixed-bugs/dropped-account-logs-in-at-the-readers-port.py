"""On MariaDB, an account whose `DROP USER` was acknowledged still logs in at the readers' port, and reads all later commits.

It takes no fault. In each of 20 rounds an account is made and dropped. Only after that OK does it connect. A payment then commits,
and the new session reads it. With the case `password`, the account gets a new password instead, and the old one is tried.

Expected: each such login is denied, as on PostgreSQL. With `control` the login goes to the primary. It depends on timing.

More cases: password
"""

import sys

import pymysql
from lib import CONTROL, run, verdict, wait_for, with_probe

READERS = 10
cluster = with_probe()
wait_for("a replica behind the readers' port", lambda: cluster.role(READERS) == "replica")
owner, rounds = cluster.connect(user=None), []
for number in range(20):
    name = f"clerk{number}"
    cluster.sql(f"CREATE USER {name} IDENTIFIED BY 'old'; GRANT SELECT ON d.* TO {name}", user=None)
    cluster.settle()
    owner.query(f"ALTER USER {name} IDENTIFIED BY 'new'" if "password" in sys.argv else f"DROP USER {name}")
    try:
        late = cluster.connect(0 if CONTROL else READERS, user=name, password="old")
    except pymysql.Error:
        continue
    payment = cluster.sql("INSERT INTO probe VALUES (); SELECT LAST_INSERT_ID()")
    if run(late, "SELECT MAX(id) FROM probe") == payment:
        rounds.append(number)
verdict(rounds, f"in {len(rounds)} of 20 rounds it logged in afterwards, and read a later commit")
