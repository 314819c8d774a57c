"""MariaDB members are compared while clients draw from sequences, set them and alter them. No snapshot holds a sequence still.

Expected: no difference is found, nobody is rebuilt, and no draw fails.
"""

import threading

from lib import failed, need, verdict, with_probe

cluster = with_probe(store__compare_interval="2s")
cluster.sql(
    "CREATE SEQUENCE busy NOCACHE",
    "CREATE SEQUENCE cached INCREMENT BY 0 CACHE 3",
    "CREATE SEQUENCE round MAXVALUE 2 CYCLE NOCACHE",
    "CREATE SEQUENCE idle INCREMENT BY 0",
)
ended, failures = threading.Event(), []


def draw(name):
    while not ended.is_set():
        failures.extend(filter(failed, cluster.script(*[f"SELECT NEXTVAL({name})"] * 20)))


for change in (
    "DO 0",
    "DO SETVAL(busy, 1000000)",
    "ALTER SEQUENCE busy NOCACHE RESTART WITH 7",
    "ALTER SEQUENCE cached INCREMENT BY 0 CACHE 5",
):
    cluster.sql(change)
    ended.clear()
    clients = [threading.Thread(target=draw, args=[it], daemon=True) for it in ("busy", "cached", "round")]
    results = [cluster.command("verify")]
    for client in clients:
        client.start()
    results += [cluster.command("verify") for _ in range(8)]
    ended.set()
    for client in clients:
        client.join(60)
    for status, said in results:
        if status:
            verdict(True, said)
need(not failures, f"draws have failed: {failures[:5]}")
verdict(kept := [it for it in cluster.members if cluster.kept(it)], f"the members that were rebuilt: {kept}")
