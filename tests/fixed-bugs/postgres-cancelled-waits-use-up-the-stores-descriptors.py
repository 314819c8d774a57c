"""On PostgreSQL, each cancelled `synod_wait` keeps a descriptor of the store until its own limit, even after its session has gone.

A session with a short `statement_timeout` waits 500 times for a position that is far ahead, with a limit of an hour, and closes.

Expected: the store has about as many descriptors as before. Happens: 500 more. In the control the waits have a limit of a second.
"""

import contextlib
import os

import psycopg
from lib import CONTROL, verdict, wait
from pgcommits import start

cluster = start(members=1)
descriptors = lambda: len(os.listdir(f"/proc/{cluster.pid('m1/store')}/fd"))
before = descriptors()
with cluster.connect(options="-c statement_timeout=10") as session:
    for _ in range(500):
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            session.execute(f"SELECT synod_wait(999999, {1000 if CONTROL else 3600_000})")
is_freed = wait(lambda: descriptors() < before + 50, 10)
verdict(not is_freed, f"the store had {before} descriptors, and has {descriptors()}")
