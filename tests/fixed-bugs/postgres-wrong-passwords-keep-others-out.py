"""On PostgreSQL, one application with an outdated password gets other clients' logins refused.

A denied login keeps its connection for half a second, unless another is refused meanwhile. A pool holds all connections but
eight, and 25 wrong passwords come each second. Expected: a client with the right password gets in each time.
The bug: some of its logins are refused for lack of a connection. With `control` the application has the right password, and leaves at once.
"""

import collections
import threading
import time

from lib import CONTROL, verdict
from pgkit import Pg

cluster = Pg().create(members=1, store__max_connections=30)
[(free,)] = cluster.sql(
    "SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int"
)
pool = [cluster.connect() for _ in range(free - 8)]


def application():
    how = dict(password="p" if CONTROL else "outdated", sslmode="require")
    while not time.sleep(1 / 25):
        threading.Thread(target=cluster.ask, args=["SELECT 1"], kwargs=how, daemon=True).start()


threading.Thread(target=application, daemon=True).start()
answers = collections.Counter()
for _ in range(100):
    answers[str(cluster.ask("SELECT 1", sslmode="require"))[-70:]] += 1
    time.sleep(0.13)
verdict(len(answers) > 1, f"the right password got {dict(answers)}; status says {cluster.status()['health']}")
