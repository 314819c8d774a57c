"""On MariaDB, a large table that is being written cannot get an index on a virtual column, even with the advised `FORCE`.

InnoDB rebuilds such a table only under a shared lock, so the change is undone with 1969 once a writer has waited for a second.
The case `default` adds an ordinary index beside a new default for a column, which can spoil nothing, and gets 1969 too.

Expected: the change succeeds beside the writer. The control adds an ordinary index with `FORCE`.

More cases: default
It is played on request.
"""

import sys

from beside_a_build import alter_beside
from lib import CONTROL, failed, run, verdict, with_probe

cluster = with_probe()
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(200), n INT, digest CHAR(64) AS (SHA2(name, 256)))")
for first in range(1, 1_000_000, 100_000):
    cluster.sql(f"INSERT t (id, name) SELECT seq, REPEAT(MD5(seq), 4) FROM seq_{first}_to_{first + 99_999}")
cluster.rest()
change = "ALTER n SET DEFAULT 3, ADD INDEX (name)" if "default" in sys.argv else "ADD INDEX (digest), FORCE"
if CONTROL:
    change = "ADD INDEX (n), FORCE"
answer, _ = alter_beside(cluster, f"ALTER TABLE t {change}", lambda n: f"UPDATE t SET n = {n} WHERE id = 5")
verdict(failed(answer), f"{change}: {answer} {run.message if failed(answer) else ''}")
