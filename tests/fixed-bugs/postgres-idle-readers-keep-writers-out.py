"""Idle sessions of a promoted replica are not closed. They keep their connections, so writers cannot log in after a failover.

1. `max_connections` is 40. A pool has 25 idle sessions on each replica, and 25 writers use the router.
2. `synod switchover`. The writers connect again.

Expected: "A session is closed when its member's role changes", so all writers get in.
The bug: half of them get 53300 for as long as the pool is idle, and status says healthy.
With `control` each reader sends one request after the switchover, which closes it.
"""

import contextlib

import psycopg
from lib import CONTROL, need, one_line, verdict, wait
from pgkit import Pg


def writers_that_get_in():
    with contextlib.ExitStack() as sessions:
        for count in range(25):
            try:
                sessions.enter_context(cluster.connect())
            except psycopg.OperationalError:
                return count
    return 25


cluster = Pg().create(store__max_connections=40)
_, replicas = cluster.roles()
pool = [cluster.connect(member, options="-c synod.strong_reads=on") for member in replicas for _ in range(25)]
need(writers_that_get_in() == 25, "the writers do not fit")

cluster.switch_to(replicas[0])
for session in pool if CONTROL else []:
    with contextlib.suppress(psycopg.OperationalError):
        session.execute("SELECT 1")
all_get_in = wait(lambda: writers_that_get_in() == 25, 25, 1)
verdict(
    not all_get_in,
    f"{25 if all_get_in else writers_that_get_in()} of 25 writers get in; {one_line(cluster.synod('status'), 30)}",
)
