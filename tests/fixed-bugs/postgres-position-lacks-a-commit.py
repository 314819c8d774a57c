"""On a PostgreSQL primary, a read reports a position and lacks a commit below it. It takes no fault.

Six clients insert and note `synod_last_commit()`. Another reads the rows with `synod_position()`, as a consumer does that
goes on from that position.

Expected: the snapshot has every commit up to its position. The control reads on a replica.

It depends on timing.
It is played on request.
"""

import bisect
import multiprocessing
import time

from lib import CONTROL, need, verdict, wait_for
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE counter AS SELECT id, 0 n FROM generate_series(0, 5) id")
end = time.time() + 25


def count(id):
    """The position of each of a counter's steps."""
    with cluster.connect() as session:
        positions = []
        while time.time() < end:
            session.execute(f"UPDATE counter SET n = n + 1 WHERE id = {id}")
            positions.append(session.execute("SELECT synod_last_commit()").fetchone()[0])
        return positions


with multiprocessing.get_context("fork").Pool(6) as pool:
    writing = pool.map_async(count, range(6))
    reader = wait_for("a session", lambda: cluster.connect(cluster.replicas()[0] if CONTROL else 0))
    reads = []
    while time.time() < end:
        reads.append(reader.execute("SELECT synod_position(), array_agg(n ORDER BY id) FROM counter").fetchone())
    steps = writing.get()
due = lambda position: [bisect.bisect_right(it, position) for it in steps]
wrong = [(position, seen, due(position)) for position, seen in reads if any(a < b for a, b in zip(seen, due(position)))]
verdict(
    wrong, f"{len(wrong)} of {len(need(reads, 'no reads'))} reads lack a commit; position, seen and due: {wrong[:1]}"
)
