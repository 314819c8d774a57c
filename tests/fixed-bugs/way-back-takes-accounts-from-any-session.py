"""The closed server gets a new account whatever the mode and the character set of the session that has made it.

With `filter`, it has a `replicate_wild_do_table` that lets accounts through.

More cases: filter
"""

import sys

from lib import succeed, verdict, wait_for
from moving import OldMariaDB

SETTINGS = [
    "sql_mode = ORACLE",
    "sql_mode = 'ANSI,EMPTY_STRING_IS_NULL,NO_BACKSLASH_ESCAPES,TRADITIONAL'",
    "NAMES binary",
    "NAMES latin1",
    "NAMES sjis",
    "NAMES utf8mb4 COLLATE utf8mb4_unicode_ci",
    "character_set_connection = utf16",
]
old = OldMariaDB(*[f"--replicate-wild-do-table={it}.%" for it in ("d", "mysql") if "filter" in sys.argv])
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)")
cluster = old.adopt()
succeed(old.cut_over())
old.connect = lambda **how: old.login("mover", **how)
old.follow_the_cluster(cluster)
for number, setting in enumerate(SETTINGS):
    cluster.sql(f"SET {setting}", f"CREATE USER fresh{number} /*!50000 WITH MAX_USER_CONNECTIONS 3 */", user="mover")
cluster.sql("INSERT t VALUES (1)")
wait_for("the commit", lambda: old.sql("SELECT * FROM t") or old.replica_status()["Last_SQL_Errno"])
arrived = old.sql("SELECT User FROM mysql.global_priv WHERE User LIKE 'fresh_'")
verdict(len(arrived) != len(SETTINGS), f"{len(arrived)} have arrived. {old.replica_status()['Last_SQL_Error']}")
