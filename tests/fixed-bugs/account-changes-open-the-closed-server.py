"""Statements about accounts, of every kind, reach the closed server while it follows the cluster.

Expected: it admits nobody but the cut-over's account, which cannot write, before and after a restart. After the return its
accounts and grants are the cluster's, and it cannot follow that again. With `logging` it logs what it applies, in parallel.
The control changes no account.

More cases: logging
"""

import sys

from lib import CONTROL, failed, must, run, succeed, verdict, wait_for
from moving import OldMariaDB

OPTIONS = ["--log-slave-updates", "--slave-parallel-threads=2", "--gtid-strict-mode"]
CHANGES = [
    "GRANT ALL ON *.* TO boss IDENTIFIED BY 'p' WITH GRANT OPTION",
    "/* console */ CREATE USER near@localhost IDENTIFIED BY 'p' WITH MAX_USER_CONNECTIONS 9 -- a remark",
    "SET STATEMENT foreign_key_checks = 1 FOR GRANT INSERT ON t TO near@localhost",
    "ALTER USER sleeper ACCOUNT UNLOCK",
    "ALTER USER leaver ACCOUNT LOCK",
    "ALTER USER app WITH MAX_USER_CONNECTIONS 50",
    "SET PASSWORD FOR app = PASSWORD('p')",
    "CREATE OR REPLACE USER again IDENTIFIED BY 'p'",
    "RENAME USER maiden TO married",
    "REVOKE INSERT ON d.t FROM PUBLIC",
    "CREATE ROLE writer; GRANT INSERT ON d.* TO writer; GRANT writer TO PUBLIC, again",
    "SET DEFAULT ROLE writer FOR again",
    "SET sql_mode = ORACLE; GRANT ALL ON d.* TO oracle IDENTIFIED BY 'p'",
    "GRANT INSERT ON d.* TO mover; GRANT INSERT ON d.t TO mover; SET DEFAULT ROLE writer FOR mover",
    "DROP USER gone",
]
USERS = "app boss near sleeper leaver again married oracle mover".split()
old = OldMariaDB(*OPTIONS * ("logging" in sys.argv))
old.sql(
    "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)",
    *[f"GRANT ALL ON d.* TO {it} IDENTIFIED BY 'p'" for it in ("sleeper", "leaver", "again", "maiden", "gone")],
    "ALTER USER sleeper WITH MAX_USER_CONNECTIONS 7 ACCOUNT LOCK",
)
if not CONTROL:
    old.sql("GRANT INSERT ON d.t TO PUBLIC", "INSERT mysql.db (Host, Db, User, Insert_priv) VALUES ('%', 'd', '', 'Y')")
cluster = old.adopt()
succeed(old.cut_over())
old.connect = lambda **how: old.login("mover", **how)
old.follow_the_cluster(cluster)
if not CONTROL:
    for change in CHANGES:
        cluster.sql(change, user="mover")
    cluster.sql("GRANT SELECT ON d.t TO CURRENT_USER", user="boss")
    cluster.ask("CREATE USER half IDENTIFIED BY 'p', app", user="mover")
cluster.sql("INSERT t VALUES (100)")
wait_for("the old server", lambda: old.sql("SELECT * FROM t") or old.replica_status()["Last_SQL_Errno"])
if error := old.replica_status()["Last_SQL_Error"]:
    verdict(True, error)
for when in ("before", "after"):
    if writers := [it for it in [*USERS, "half"] if not failed(old.ask("INSERT t VALUES ()", user=it))]:
        verdict(True, f"{when} its restart, the closed server took writes from {writers}")
    old.stop()
    old.start()


def accounts(session):
    names = [*USERS, "half", "gone", "maiden", "near@localhost", "writer", "PUBLIC"]
    shown = {f"SHOW {what} {it}": None for it in names for what in ("CREATE USER", "GRANTS FOR")}
    return {it: rows if failed(rows := run(session, it)) else sorted(rows) for it in shown}


expected = accounts(cluster.connect(user="mover"))
succeed(old.return_to(cluster))
found = accounts(old.connect())
if differences := [(it, found[it], expected[it]) for it in expected if found[it] != expected[it]]:
    verdict(True, differences)
must(old.login(), "INSERT t VALUES ()")
old.follow_the_cluster(cluster)
cluster.sql("INSERT t VALUES (200)")
has_row = lambda: old.sql("SELECT * FROM t WHERE id = 200")
wait_for("the stream's answer", lambda: has_row() or old.replica_status()["Last_IO_Errno"] == 1236)
verdict(has_row(), f"the reopened server has {has_row()} of the cluster's later rows")
