"""On MariaDB, sockets that never log in take every connection, the administrators' too. So can a read-only user. The
control is the row store.
"""

import contextlib
import socket
import time

import pymysql
from lib import CONTROL, PORT, Cluster, failed, user_entry, verdict, wait_for

LIMIT = 100
users = user_entry("reader", "p") + user_entry("writer", "p", 'access = "read-write"')
cluster = Cluster().create(engine="rowstore" if CONTROL else "mariadb", users=users, store__max_connections=LIMIT)
refusals = lambda: {
    user: answer for user in ("writer", "u") if failed(answer := cluster.ask("SELECT 1", user=user, timeout=5))
}
silent = [socket.create_connection(("127.0.0.1", PORT)) for _ in range(LIMIT + 20)]
time.sleep(2)
beside_strangers = refusals()
for it in silent:
    it.close()
wait_for("a login", lambda: not refusals())
time.sleep(2)
readers = []
with contextlib.suppress(pymysql.Error):
    while len(readers) < LIMIT + 20:
        readers.append(cluster.connect(user="reader", timeout=5))
beside_readers = refusals()
verdict(
    beside_strangers or beside_readers,
    f"refused beside silent sockets: {beside_strangers}; beside {len(readers)} sessions of a reader: {beside_readers}",
)
