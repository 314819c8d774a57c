"""A cut-over that wakes from a pause reopens the old server, though another has opened the cluster meanwhile. Both then take writes.

Steps: the machine that runs `synod cut-over` is suspended as the closing begins. A colleague ends its sessions on both sides, and cuts over
from a copy of the folder. The first machine wakes.
Expected: the old server stays closed (D230). With `control` the first command is killed instead.
"""

import shutil
import signal
import threading

from lib import CONTROL, WORK, failed, need, read, succeed, synod, verdict
from moving import OldMariaDB, Relay

old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)")
cluster = old.adopt()
spare = shutil.copytree(cluster.dir, f"{WORK}/spare", ignore=shutil.ignore_patterns("store", "log"))
others = ["--dir", spare, *old.ends[2:]]
relay, is_paused = Relay(old), threading.Event()


def see(request):
    if b"SET lock_wait_timeout = 2" in request and not is_paused.is_set():
        first.send_signal(signal.SIGSTOP)
        is_paused.set()


relay.see = see
first = old.begin_cut_over()
need(is_paused.wait(60), "the closing has not begun")
old.sql("KILL USER mover")
cluster.members = (1,)
cluster.restart(1)
succeed(synod("cut-over", *others))
first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
first.wait(90)
answers = old.ask("INSERT t VALUES (1)"), cluster.ask("INSERT t VALUES (2)")
verdict(
    not any(map(failed, answers)),
    f"writes on the old server and the cluster give {answers}; the first command said: {read(WORK + '/cut-over.out').splitlines()[-1]}",
)
