"""A MariaDB member runs without the options of an included file, and says nothing. Its restore may then compute other values.

`relative` (the default): the options file has `!include more.cnf`, and the cluster is started in the folder of both.
  Seen: the store's check reads that file and the server does not. So a backup holds options that no member has run with, and a
  restore fills a new column with other amounts than the cluster did.
`mark`: the included file is named in full, and begins with a byte-order mark, which is refused in the options file itself.
`section`: the included file is named in full, and lacks the line `[mariadbd]`, which is refused in the options file itself.

Expected: the setting holds, or the store refuses to start. With `control` the included file is plain, and is named in full.
It is played on request.

More cases: mark, section
"""

import sys

from lib import ACCOUNTS, CONTROL, PORT, WORK, Cluster, SetupFailed, succeed, verdict, write

CASE = "control" if CONTROL else next((it for it in ("mark", "section") if it in sys.argv), "relative")
start = {"mark": "\ufeff[mariadbd]\n", "section": ""}.get(CASE, "[mariadbd]\n")
write(f"{WORK}/more.cnf", start + "div_precision_increment = 8\n")
cluster = Cluster()
try:
    cluster.create("--lease", "3s", members=1, cnf=f"!include {'' if CASE == 'relative' else WORK + '/'}more.cnf")
except SetupFailed as error:
    if "more.cnf" not in str(error):
        raise
    verdict(False, f"it is refused: {error}")
[[setting]] = cluster.sql(ACCOUNTS, "SELECT @@div_precision_increment")
cluster.follow(f"{WORK}/place")
cluster.backup(f"{WORK}/place")
cluster.sql("ALTER TABLE account ADD third DOUBLE DEFAULT (CAST(balance / 3 AS CHAR))")
cluster.wait_for_the_archive()
restored = Cluster("restored", PORT + 60)
succeed(restored.restore(f"{WORK}/place"))
live, copy = (it.sql("SELECT third FROM account WHERE id = 1")[0][0] for it in (cluster, restored.up()))
verdict(
    setting != 8 or live != copy,
    f"the file says 8, and the member runs with {setting}; the cluster has {live}, and its restore {copy}",
)
