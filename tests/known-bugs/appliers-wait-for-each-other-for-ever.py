"""Two appliers deadlock between a row lock and the commit order, and nothing notices.

One transaction deletes a child that has no parent. The next inserts that parent and deletes it. Their keys do not
conflict, so a replica runs them side by side. The second cascades to the child, and the first waits for that lock. With
`restrict` as a further argument, the second fails instead, and the replicas restart.

It depends on timing.
"""

import sys

from lib import CONTROL, attack, must


def check(cluster):
    session = cluster.connect()
    action = "RESTRICT" if "restrict" in sys.argv else "CASCADE"
    must(
        session,
        "CREATE TABLE parent (id INT PRIMARY KEY)",
        "CREATE TABLE bulk (id INT PRIMARY KEY, t TEXT)",
        f"CREATE TABLE child (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES parent (id) ON DELETE {action})",
        "SET STATEMENT foreign_key_checks = 0 FOR INSERT child SELECT seq, seq FROM seq_1_to_5",
    )
    cluster.rest()
    with cluster.lagging(cluster.replicas()):
        for i in range(1, 6):
            # The first statement only makes the transaction slow, and too large to be merged with the next.
            must(
                session,
                f"BEGIN; INSERT bulk SELECT {i}00000 + seq, REPEAT('x', 100) FROM seq_1_to_3000; DELETE FROM child WHERE id = {i}; COMMIT",
            )
            parent = i + 100 * CONTROL
            must(session, f"BEGIN; INSERT parent VALUES ({parent}); DELETE FROM parent WHERE id = {parent}; COMMIT")
    return cluster.harm("SELECT * FROM child")


attack(check)
