"""On an old server with `sql_safe_updates`, `synod cut-over` stops all writes, and neither it nor its script can undo that.

Expected: the cluster takes writes, or the old server does. The closing fails at its first `UPDATE`, after it has set the global
`tx_read_only`, and each reopening fails at the same statement. The control leaves the setting off.
"""

from lib import CONTROL, failed, verdict
from moving import OldMariaDB

old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)", f"SET GLOBAL sql_safe_updates = {not CONTROL}")
cluster = old.adopt()
for _ in range(2):
    status, said = old.cut_over()
answers = old.ask("INSERT t VALUES ()"), cluster.ask("INSERT t VALUES ()", user="app")
verdict(
    all(map(failed, answers)), f"after two runs, the old server and the cluster answer a write with {answers}: {said}"
)
