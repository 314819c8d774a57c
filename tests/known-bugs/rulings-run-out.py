"""One void with 1,999 dependents uses up all rulings for good. The next dispute can be neither voided nor trusted."""

import signal
import time

from lib import ACCOUNTS, CONTROL, Cluster, SetupFailed, run, verdict, wait, wait_for


def dispute(cluster, row, dependents):
    primary, replicas = cluster.roles()
    cluster.plant(primary, f"UPDATE account SET balance = 900 WHERE id = {row}")
    payment = f"UPDATE account SET balance = balance + 1 WHERE id = {row}"
    for member in replicas:
        cluster.send(f"m{member}/store", signal.SIGSTOP)
    position = cluster.commit(payment)
    with cluster.connect() as session:
        if any(run(session, payment) for _ in range(dependents)):
            raise SetupFailed(run.message)
    for member in replicas:
        cluster.send(f"m{member}/store", signal.SIGCONT)
    wait_for("both replicas to stop", lambda: all(cluster.stopped_at(m, position) for m in replicas))
    time.sleep(1)
    return primary, position


cluster = Cluster().create("--lease", "3s", store__compare_interval="0s")
cluster.sql(ACCOUNTS)
primary, position = dispute(cluster, 1, 10 if CONTROL else 1999)
cluster.must("dispute", "void", position, "--with-dependents", "--yes")
wait_for("the former primary's rebuild", lambda: cluster.kept(primary))
primary, position = dispute(cluster, 2, 0)
status, said = cluster.command("dispute", "trust", position, "--member", primary, "--yes", timeout=20)
trusted = said.splitlines()[-1]
voided = status and cluster.synod("dispute", "void", position, "--yes", timeout=20).splitlines()[-1]
if wait(lambda: cluster.ask("UPDATE account SET balance = 5 WHERE id = 3") == (), 10):
    verdict(False, f"writes go on after the second ruling: {trusted}")
verdict(True, f"writes stay stopped; trust: {trusted}; void: {voided}")
