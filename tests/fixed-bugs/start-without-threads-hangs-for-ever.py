"""A process that starts while no thread can be made hangs for ever, and says nothing.

1. A member's log node is restarted, under an account that is at its limit on tasks (`ulimit -u`).
2. After 4 s the limit is lifted. Whatever exits is started again, as by the supplied units.

Expected: the log node exits or waits, and the cluster is well soon after the limit is gone.
The bug: it neither runs nor exits, so nothing restarts it. With `control` the limit is high enough.
"""

import os
import resource
import shutil
import subprocess
import time

from lib import CONTROL, SYNOD, WORK, read, verdict, wait
from stresskit import Rig, sh

ACCOUNT = 61000 + int.from_bytes(os.urandom(1), "big")  # It runs nothing else.
rig = Rig("rowstore", size=None)
member = rig.well() % 3 + 1
rig.stop(member)
program = shutil.copy(SYNOD, WORK)
sh(f"chmod 755 {rig.c.dir} {program}; chown -R {ACCOUNT} {rig.home(member)} {' '.join(rig.c.receipts(member))}")
most = resource.getrlimit(resource.RLIMIT_NPROC)[1]


def start(tasks):
    words = ["prlimit", f"--nproc={tasks}:{most}", program, "log", "--config", rig.c.config(member)]
    with open(f"{WORK}/own.out", "a") as out:
        return subprocess.Popen(words, user=ACCOUNT, stdout=out, stderr=out)


def answers():
    global node
    node = node if node.poll() is None else start(most)
    return next(it["chosen"] for it in rig.c.status()["members"] if it["id"] == member)


# The allocator takes one thread first, and the process exits if even that is refused.
for tasks in (500,) if CONTROL else (1, 2, 3):
    node = start(tasks)
    time.sleep(2)
    if node.poll() is None:
        subprocess.run(["prlimit", f"--pid={node.pid}", f"--nproc={most}:{most}"], user=ACCOUNT, check=True)
        break
is_back = wait(answers, 30, 1)
verdict(
    not is_back,
    f"with {tasks} tasks: it answers: {bool(is_back)}; it runs: {node.poll() is None}; it said {read(f'{WORK}/own.out')[-200:]!r}",
)
