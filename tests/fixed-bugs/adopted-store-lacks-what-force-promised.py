"""A store that is stopped and adopted as `synod member force` advises lacks payments that the command said it holds.

Steps, on MariaDB: one replica is down while a client pays. Then the other replica's machine and the primary's log disk are
lost. The primary's store lives on. Its log node starts on an empty disk, and the replica that was down starts too.
`synod member force` refuses: "member N's store holds commits up to position P that would be lost. To keep them, stop that
store, and give its folder to `synod init --adopt`". Do so, as "A store that is ahead of every log" in force.md says.

Expected: the new cluster has every payment up to the position that the command named.
Seen: the adopted rows end earlier, and the last acknowledged payments are gone.

With `control` the client stops paying just before the fault, so no commit is in flight. It depends on timing, a little:
InnoDB must not have flushed just then, so the script tries up to three clusters.

More cases: postgres
"""

import re
import shutil
import signal
import sys
import threading
import time

from bythebook import Ledger
from lib import CONTROL, PORT, need, read, verdict, wait_for

ENGINE = "postgres" if "postgres" in sys.argv else "mariadb"


def attempt(number):
    old = Ledger(f"old{number}").init(ENGINE)
    primary, (lost, lagging) = old.primary(), old.replicas()
    old.stop(lagging)
    paid, done = {}, threading.Event()

    def pay():
        while not done.wait(0.01):
            payment = time.time_ns()
            answer = old.attempt(f"INSERT INTO paid VALUES ({payment})", "SELECT synod_last_commit()")
            if not isinstance(answer, str):
                paid[payment] = answer[0][0]

    (client := threading.Thread(target=pay)).start()
    wait_for("payments", lambda: len(paid) > 60)
    if CONTROL:
        done.set()
        client.join()
    old.stop(lost, number=signal.SIGKILL)
    time.sleep(0.3)
    old.stop(primary, parts=["log"], number=signal.SIGKILL)
    done.set()
    client.join()
    shutil.rmtree(f"{old.home(primary)}/log")
    old.start(primary, lagging)
    time.sleep(8)

    advice = rf"member {primary}'s store holds commits up to position (\d+) that would be lost. To keep them, stop"
    held = int(wait_for("the advice", lambda: re.search(advice, old.synod("member", "force", "--fenced", lost)))[1])
    old.stop(primary, lagging, 0)
    if "show" in sys.argv:
        print(old.output(primary)[-3500:])

    new = Ledger(f"new{number}", PORT + 50).init(ENGINE, "--adopt", f"{old.home(primary)}/store", members=1)
    reached = need(re.search(r"founded_at = (\d+)", read(new.config(1))), "no founded_at")[1]
    there = {row[0] for row in new.sql("SELECT id FROM paid")}
    missing = [payment for payment, position in paid.items() if position <= held and payment not in there]
    new.stop(1, 0)
    saw = f"the force said that the store holds position {held}; the new cluster starts at {reached}, and lacks {len(missing)} of {len(paid)} acknowledged payments"
    return missing, saw


for number in range(1 if CONTROL else 3):
    missing, saw = attempt(number)
    if missing:
        break
verdict(missing, saw)
