"""A stock replica that is amid its opening queries as a switchover begins stops reading for good.

To meet that moment, a replica connects to the binlog address again whenever it has connected, beside a trickle of payments
and up to 20 switchovers. Add `minority` to have the primary lose both peers for 5 s instead, up to six times.

Expected: the replica tries again by itself, as it does after 1040 or a closed connection.
What happens: one of its queries gets the primary's 1290. It takes that for fatal, and waits for a `START SLAVE`.
With `control` the replica stays connected.
It is played on request.

More cases: minority
"""

import sys
import threading
import time

from lib import ACCOUNTS, CONTROL, Cluster, Stock, need, verdict, wait, wait_for

PAY = "UPDATE account SET balance = balance + 1 WHERE id = 2"
cluster, replica = Cluster().create("--lease", "3s", relays=True), Stock("replica")
cluster.sql(ACCOUNTS)
replica.replicate(cluster)
reading = lambda: replica.replica_status()["Slave_IO_Running"]
is_over = threading.Event()


def connect_again_and_again():
    while not CONTROL and not is_over.is_set():
        replica.sql("STOP SLAVE IO_THREAD", "START SLAVE IO_THREAD")
        if wait(lambda: {"Yes": "on", "No": "stopped"}.get(reading()), 30, 0.005) == "stopped":
            is_over.set()


def pay():
    while not is_over.wait(0.02):
        cluster.ask(PAY)


def switchover():
    cluster.synod("switchover", "--to", cluster.roles()[1][0])


def minority():
    for is_cut in (True, False):
        for link in cluster.links.values():
            link.cut(is_cut)
        time.sleep(5 * is_cut)


threads = [threading.Thread(target=it, daemon=True) for it in (connect_again_and_again, pay)]
for thread in threads:
    thread.start()
fault, most = (minority, 6) if "minority" in sys.argv[3:] else (switchover, 20)
for turn in range(1, most + 1):
    cluster.roles()
    time.sleep(1.5)
    fault()
    if is_over.wait(0.5):
        break
is_over.set()
threads[0].join()
paid = wait_for("a payment", lambda: cluster.commit(PAY))
if wait(lambda: replica.position() >= paid, 20):
    verdict(False, f"the replica got each payment through {turn} faults")
need(reading() == "No", "the replica lags")
verdict(True, f"20 s after {fault.__name__} {turn} the replica is stopped: {replica.replica_status()['Last_IO_Error']}")
