"""`synod cut-over` succeeds without a row that a privileged account has written while `userstat` and `sql_log_bin` were off.

Expected: the command refuses, or the cluster has the row. The control leaves `userstat` on.
It depends on timing. It is played on request.
"""

from lib import CONTROL, verdict
from moving import THREE_TABLES, OldMariaDB, cut_over_around

old = OldMariaDB()
old.sql(*THREE_TABLES)
cluster = old.adopt()
write = f"SET GLOBAL userstat = {int(CONTROL)}", "INSERT d.a VALUES (1)", "SET GLOBAL userstat = 1"
status, said = cut_over_around(old, lambda: old.sql("SET sql_log_bin = 0", *write))
rows = cluster.sql("SELECT * FROM a", user="mover")
verdict(status == 0 and not rows, f"the command has ended with {status}, and the cluster has {rows}: {said}")
