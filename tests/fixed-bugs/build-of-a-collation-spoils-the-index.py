"""A new collation for an indexed column is built beside writes, which spoils that index on every member.

`ALTER TABLE ... MODIFY name VARCHAR(100) COLLATE utf8mb4_bin` runs on a large table, while one session updates names. It gets OK.
Expected: the table can be read and written as before, and all members go on.
What happens: InnoDB marks the new index as corrupt, on each member when its purge comes to it. See the verdict for what follows.
With `control` the session updates another column.
"""

import time

from beside_a_build import alter_beside, fill
from lib import CONTROL, failed, verdict, with_probe

cluster = with_probe()
cluster.sql("CREATE TABLE payee (id INT PRIMARY KEY, name VARCHAR(100), note VARCHAR(100), KEY (name))")
fill(cluster, "INSERT INTO payee SELECT seq, MD5(seq), '' FROM {rows}")
update = lambda number: (
    f"UPDATE payee SET {'note' if CONTROL else 'name'} = 'name {number}' WHERE id = {number % 20 + 1}"
)
answer, done = alter_beside(cluster, "ALTER TABLE payee MODIFY name VARCHAR(100) COLLATE utf8mb4_bin", update)
counts = lambda: [cluster.ask("SELECT COUNT(*) FROM payee WHERE name >= ''", it) for it in cluster.members]
at_once = counts()
writes = set()
for number in range(100):
    writes.add(cluster.ask(f"UPDATE payee SET name = 'later {number}' WHERE id = {number % 20 + 1}", timeout=5))
    time.sleep(0.03)
later, harm = counts(), cluster.harm()
verdict(
    harm or any(map(failed, writes)) or set(at_once + later) != {((300_000,),)},
    f"the change got {answer or 'OK'}; 300000 rows count as {at_once}, later as {later}; updates got {writes}; harm: {harm}",
)
