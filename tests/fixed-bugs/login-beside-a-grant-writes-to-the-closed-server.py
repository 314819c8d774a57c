"""The closed server takes a write from a client that is logging in just as its account arrives from the cluster.

A session copies `tx_read_only` as it connects, which may be before the statement. Its password may come after that, and before
the account is locked. A privileged account ignores `read_only`. Here 60 clients connect, and then log in one after another.
It depends on timing, and 2,000 other accounts make the locking slow.

Expected: the old server refuses every write. In the control the clients log in once it has applied the statement.
"""

import contextlib
import socket
import threading
import time

import pymysql
from lib import CONTROL, failed, run, succeed, verdict, wait_for
from moving import OLD_PORT, OldMariaDB

old = OldMariaDB("--skip-name-resolve")
old.sql("CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)")
old.sql("CREATE USER " + ", ".join(f"tenant{it}" for it in range(2000)))
cluster = old.adopt()
succeed(old.cut_over())
old.follow_the_cluster(cluster)
admin = cluster.connect(user="mover")
for turn in range(1, 41):
    name = f"boss{turn}"
    links = [socket.create_connection(("127.0.0.1", OLD_PORT)) for _ in range(60)]
    for link in links:
        link.recv(1, socket.MSG_PEEK)
    (granting := threading.Thread(target=run, args=[admin, f"GRANT ALL ON *.* TO {name} IDENTIFIED BY 'p'"])).start()
    is_locked = lambda name=name: old.ask("DO 0", user=name) == 4151
    if CONTROL:
        wait_for("the account", is_locked)
    for link in links:
        time.sleep(0.002)
        with link, contextlib.suppress(pymysql.Error):
            (session := old.login(name, defer_connect=True)).connect(link)
            if not failed(run(session, "INSERT t VALUES ()")):
                verdict(
                    True,
                    f"the closed server took a write at grant {turn}; the cluster has {cluster.sql('SELECT * FROM t')}",
                )
    granting.join()
    wait_for("the account", is_locked)
verdict(False, "it refused every write")
