"""Beside two-phase commits, a PostgreSQL primary gives `synod_position()` to a snapshot that lacks a commit up to it.

It takes no fault. Writers each count up a row of their own, and readers on the primary and on a replica note the rows by position.

Expected: each position has one state.
Happens: a read on the primary lacks a `COMMIT PREPARED` that another read shows at the same position.
The control commits in one phase. It depends on timing.
"""

import psycopg
from lib import *
from pgcommits import Background, start

WRITERS = 7
cluster = start("max_prepared_transactions = 20")
cluster.sql(f"CREATE TABLE counter AS SELECT generate_series(1, {WRITERS}) AS id, 0 AS n")
replica = cluster.replicas()[0]
cluster.sql("SELECT 1", member=replica, options="-c synod.strong_reads=on")
states, clashes, deadline = {}, [], time.monotonic() + 30
goes_on = lambda: not clashes and time.monotonic() < deadline


def count_up(key):
    session = cluster.connect()
    while goes_on():
        session.execute(f"BEGIN; UPDATE counter SET n = n + 1 WHERE id = {key}")
        for end in ["COMMIT"] if CONTROL or key > 4 else [f"PREPARE TRANSACTION '{key}'", f"COMMIT PREPARED '{key}'"]:
            session.execute(end)


def watch(member):
    session = cluster.connect(member)
    while goes_on():
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            position, rows = session.execute(
                "SELECT synod_position(), array_agg(n ORDER BY id) FROM counter"
            ).fetchone()
            if (first := states.setdefault(position, (member, rows)))[1] != rows:
                clashes.append((position, first, (member, rows)))


clients = [Background(lambda it=it: count_up(it + 1)) for it in range(WRITERS)]
clients += [Background(lambda it=it: watch(it)) for it in [cluster.primary()] * 5 + [replica] * 2]
need(all(it.within(90) == "ok" for it in clients), f"a client has failed: {[it.result for it in clients]}")
verdict(clashes, f"of {len(states)} positions, these had two states (by member): {clashes[:2]}")
