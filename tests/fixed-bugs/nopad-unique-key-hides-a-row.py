"""On MariaDB, a `UNIQUE` prefix of a `CHAR` in a `NOPAD` collation makes a search by equality miss a row.

It has the cause of ../mariadb-commits/nopad-prefix-key-stops-all-writes.py, but on a secondary key beside a sound primary one.

Expected: the table is refused, or the index changes no answer. With `control` the collation is utf8mb4_unicode_ci.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", members=1)
collation = "utf8mb4_unicode_ci" if CONTROL else "utf8mb4_unicode_nopad_ci"
if failed(cluster.ask(f"CREATE TABLE notes (id INT PRIMARY KEY, memo CHAR(20) COLLATE {collation}, UNIQUE (memo(4)))")):
    verdict(False, run.message)
cluster.script(
    *[f"INSERT notes VALUES ({n}, '{it}')" for n, it in enumerate([r"tea\0", r"tea\t", r"tea\0", r"tea\t", "tea"])]
)
by_index, without = cluster.script(
    *[rf"SELECT id FROM notes {hint} WHERE memo = 'tea\t' ORDER BY id" for hint in ("", "IGNORE INDEX (memo)")]
)
verdict(by_index != without or len(without) > 1, f"by the index the rows are {by_index}, and without it {without}")
