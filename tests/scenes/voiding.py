"""Voids a record that only the primary has applied."""

import re
import signal

from lib import wait_for


def void_the_first(cluster, *statements):
    """Runs them while the replicas' stores are down, and voids the first with its dependents. Gives the void positions."""
    cluster.rest()
    replicas = cluster.replicas()
    for member in replicas:
        cluster.kill(f"m{member}/store", signal.SIGTERM)
    record = cluster.head() + 1
    cluster.sql(*statements)
    said = cluster.must("dispute", "void", record, "--without-dispute", "--with-dependents", "--yes")
    cluster.start(*replicas, parts=["store"])
    wait_for("the stores to serve or stop", lambda: cluster.status()["disputes"] or cluster.settle(0), 180)
    return re.findall(r"at position (\d+) is void", said)
