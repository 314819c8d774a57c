"""A store is killed inside a RENAME TABLE that fails, or that ends where it began, of a table with a trigger. Its
recovery undoes the steps, and rewrites the trigger's file. When it runs the statement again, that file's bytes no
longer change, so this member's digest lacks it. It stops with "left other definitions", though they are the same.
docs/mariadb.md says that such a crash costs nothing.

It depends on timing.
"""

import os
import re
import signal
import threading
import time

from lib import CONTROL, cases, wait


def kill_in_rename(cluster, members, last_step):
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1")
    cluster.settle()

    def kill(member):
        pid, folder = cluster.pid(f"m{member}/store"), f"{cluster.dir}/m{member}/store/engine/d"
        if wait(lambda: any(re.fullmatch(r"u[1-9]\.TRG", it) for it in os.listdir(folder)), 10, 0):
            os.kill(pid, signal.SIGKILL)

    killers = [threading.Thread(target=kill, args=[m]) for m in members]
    [it.start() for it in killers]
    # The steps in between give the kill some time.
    cluster.ask("RENAME TABLE t TO u0, " + "".join(f"u{n} TO u{n + 1}, " for n in range(10)) + last_step)
    [it.join() for it in killers]
    time.sleep(2)
    cluster.revive(10)


def primary(cluster):
    kill_in_rename(cluster, [] if CONTROL else [cluster.primary()], "missing TO other")


def both_replicas(cluster):
    """They run it at the same time, so one blow catches both."""
    kill_in_rename(cluster, [] if CONTROL else cluster.replicas(), "u10 TO t")


cases(primary, both_replicas)
