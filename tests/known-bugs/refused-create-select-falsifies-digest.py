"""One client drops a table while others try CREATE TABLE ... SELECT under the same name, which is always refused. Its
draft of a .frm hides the drop from the primary's digest. Both replicas then stop, though all members have the same
tables.

It depends on timing.
"""

import os
import threading
import time

from lib import CONTROL, MEMBERS, attack, failed, run


def check(cluster):
    # With more folders to list, the look after a change takes a few milliseconds.
    cluster.sql(*[f"CREATE DATABASE d{n}" for n in range(200)])
    done = threading.Event()

    def be_refused():
        with cluster.connect() as session:
            while not done.is_set():
                run(session, f"CREATE TABLE {'other' if CONTROL else 't'} (id INT PRIMARY KEY) SELECT 1 AS id")

    clients = [threading.Thread(target=be_refused) for _ in range(2)]
    [it.start() for it in clients]
    drops, end = 0, time.time() + 20
    with cluster.connect() as session:
        while time.time() < end and not cluster.alarms():
            run(session, "CREATE TABLE t (id INT PRIMARY KEY)")
            drops += not failed(run(session, "DROP TABLE t"))
    done.set()
    [it.join() for it in clients]
    harm = cluster.harm()
    files = {tuple(sorted(os.listdir(f"{cluster.dir}/m{m}/store/engine/d"))) for m in MEMBERS}
    return harm and f"after {drops} drops, {harm}; the members' files: {files}"


attack(check)
