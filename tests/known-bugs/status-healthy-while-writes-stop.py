"""Six ways in which no write completes for 5 s, while `synod status` says healthy and exits with 0. The first two need
only an ordinary user. Names of cases may follow the port.
"""

import contextlib
import sys
import threading
import time

import pymysql
from lib import CONTROL, Cluster, run, verdict

cluster = Cluster().create("--set", "store.max_connections=30")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT t VALUES (1, 0)")
held = []


def hold(session, sql):
    held.append(session)
    run(session, sql)


def fill():
    with contextlib.suppress(pymysql.Error):
        for _ in range(100):
            held.append(cluster.connect())


owner = lambda: cluster.connect(user=None)
cases = {
    "table-lock": lambda: hold(cluster.connect(), "LOCK TABLES t WRITE"),
    "connections": fill,
    "read-lock": lambda: hold(owner(), "FLUSH TABLES WITH READ LOCK"),
    "read-only": lambda: hold(owner(), "SET GLOBAL read_only = 1"),
    "reject-queries": lambda: hold(owner(), "SET GLOBAL wsrep_reject_queries = ALL"),
    "router": lambda: cluster.kill("router"),
}
missed = []
for name in [it for it in sys.argv[3:] if it in cases] or cases:
    CONTROL or cases[name]()
    written, is_over = [], threading.Event()

    def write():
        while not is_over.wait(0.2):
            with contextlib.suppress(pymysql.Error), cluster.connect(timeout=10) as session:
                written.extend([1] * (run(session, "UPDATE t SET v = v + 1") == ()))

    writer = threading.Thread(target=write)
    writer.start()
    time.sleep(5)
    status, said = cluster.command("status")
    print(f"{name}: {len(written)} writes; status exits with {status}, and says {said.split(':')[0]}")
    if not written and said.startswith("healthy"):
        missed.append(name)
    is_over.set()
    while held:
        with contextlib.suppress(pymysql.Error), held.pop() as session:
            if name in ("read-only", "reject-queries"):
                run(
                    session,
                    "SET GLOBAL read_only = 0" if name == "read-only" else "SET GLOBAL wsrep_reject_queries = NONE",
                )
    writer.join()
verdict(missed, f"status said healthy through these outages: {missed or 'none'}")
