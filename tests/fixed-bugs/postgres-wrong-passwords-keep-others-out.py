"""On PostgreSQL, one application with an outdated password gets other clients' logins refused.

A pool holds all connections but eight, and 25 wrong passwords come each second.
Expected: a client with the right password gets in each time, and the wrong ones are counted.
The bug: a denied login keeps its connection for half a second. With `control` the application has the right password, and leaves at once.
It is played on request, since on busy cores the logins themselves can take the eight connections.
"""

import collections
import re
import threading
import time

from bythebook import get
from lib import CONTROL, PORT, verdict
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
is_counted = CONTROL or re.search(r"(?m)^synod_sql_denied_logins_total\S* [1-9]", get(PORT + 41, "/metrics")[1])
verdict(len(answers) > 1 or not is_counted, f"the right password got {dict(answers)}; counted: {bool(is_counted)}")
