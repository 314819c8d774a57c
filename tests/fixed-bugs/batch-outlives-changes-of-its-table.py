"""On MariaDB, a prepared batch of any kind succeeds at once after its table has changed, and leaves the same rows as before.

While the table lacks its column it fails with the true error, and it works again once that is back.
"""

import itertools

from lib import Cluster, need, verdict
from wire import Wire, error_of

STATEMENTS = [
    "UPDATE t SET n = n + ? WHERE id = ?",
    "UPDATE t JOIN other USING (id) SET n = n + ? WHERE id = ?",
    "DELETE FROM t WHERE n < ? AND id = ?",
    "INSERT t (n, id) VALUES (?, ?) ON DUPLICATE KEY UPDATE n = n + VALUES(n)",
]

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE other (id INT PRIMARY KEY)")
cluster.sql("INSERT other VALUES (1), (2)")
client, wrong = Wire(cluster.port), []


def play(opening, statement, change):
    cluster.sql("REPLACE t VALUES (1, 0), (2, 0), (3, 0)", change)
    client.query(opening)
    error = error_of(client.batch(statement, [(5, 1), (7, 2)]))
    return error_of(client.query("COMMIT")) or error or cluster.sql("SELECT * FROM t")


for opening, text in itertools.product(("DO 0", "BEGIN"), STATEMENTS):
    statement = client.prepare(text)
    rows = play(opening, statement, "DO 0")
    need(not isinstance(rows, int), f"{text}: {rows}")
    for change, expected in (
        ("COMMENT 'changed'", rows),
        ("RENAME COLUMN n TO m", 1054),
        ("RENAME COLUMN m TO n", rows),
    ):
        if (found := play(opening, statement, f"ALTER TABLE t {change}")) != expected:
            wrong.append(f"{opening}, {text}, {change}: {found}")
verdict(wrong, f"{len(wrong)} batches went wrong: {wrong}")
