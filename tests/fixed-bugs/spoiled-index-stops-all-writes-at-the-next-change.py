"""After a collation is built beside writes, its next change that is not built stops all writes.

A long snapshot, as of a dump, keeps the primary's purge back. An indexed column gets a new collation beside updates, and then the table gets an index with LOCK = EXCLUSIVE.
Expected: both changes succeed on all members, or are refused.
What happens: only the replicas' purge has marked the new index as corrupt. So the second change succeeds on the primary, fails on both, and they stop.
With `control` the session updates another column.
It is played on request.
"""

import time

from beside_a_build import alter_beside, fill
from lib import CONTROL, attack, must


def steps(cluster):
    cluster.sql("CREATE TABLE payee (id INT PRIMARY KEY, name VARCHAR(100), note VARCHAR(100), KEY (name))")
    fill(cluster, "INSERT INTO payee SELECT seq, MD5(seq), '' FROM {rows}")
    reader = cluster.connect()
    must(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    update = lambda number: (
        f"UPDATE payee SET {'note' if CONTROL else 'name'} = 'name {number}' WHERE id = {number % 20 + 1}"
    )
    alter_beside(cluster, "ALTER TABLE payee MODIFY name VARCHAR(100) COLLATE utf8mb4_bin", update)
    time.sleep(4)
    cluster.ask("SET max_statement_time = 8; ALTER TABLE payee ADD INDEX (note), LOCK = EXCLUSIVE")
    time.sleep(20)
    return cluster.harm()


attack(steps)
