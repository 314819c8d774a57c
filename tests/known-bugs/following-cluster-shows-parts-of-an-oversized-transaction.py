"""While a cluster follows the old MariaDB, its reads show parts of a transaction that is beyond the cluster's limits.

Expected: a count gives none of its 510,000 rows or all, or is refused. The control inserts 100,000.
"""

from lib import CONTROL, failed, verdict, wait_for
from moving import OldMariaDB

ROWS = 100_000 if CONTROL else 510_000
old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY, note CHAR(20))")
cluster = old.adopt()
old.sql(f"INSERT d.t SELECT seq, 'an ordinary row' FROM d.seq_1_to_{ROWS}")
old.follow()
count = lambda: not failed(rows := cluster.ask("SELECT COUNT(*) FROM t")) and rows[0][0]
first = wait_for("the first rows", count, 120)
verdict(first != ROWS, f"a count gave {first} of {ROWS} rows")
