"""Asks a MariaDB replica that has not yet heard of an acknowledged change."""

import signal
import threading

from lib import ACCOUNTS, Cluster, must, run


def ask_behind(change, request, setup=(), session=()):
    """The answer to `request` in a strong session that has run `session`, while its replica lacks `change` for two seconds."""
    cluster = Cluster().create("--lease", "6s")
    cluster.sql(ACCOUNTS, *setup)
    primary, (replica, _) = cluster.roles()
    must(reader := cluster.connect(replica), *session)
    cluster.send(f"m{replica}/log", signal.SIGSTOP)
    cluster.sql(change, member=primary)
    threading.Timer(2, cluster.send, (f"m{replica}/log", signal.SIGCONT)).start()
    return run(reader, request)
