"""On MariaDB a client draws from a sequence and sets it back, over and over. There is no fault.

The comparison took a state that a member shows twice for one that has stood still, but the sequence had come back to it.
Expected: `synod verify` finds no difference, and nobody is rebuilt.
A number as an argument says how many values it draws each time. With `control` it only draws.
It is played on request.
"""

import re
import sys
import threading
import time

from lib import CONTROL, verdict, with_probe

cluster = with_probe(store__compare_interval="1s")
cluster.sql("CREATE SEQUENCE line NOCACHE")
DRAWS = int(next(filter(str.isdigit, sys.argv[3:]), 3))
steps = ["SELECT NEXTVAL(line)"] * DRAWS + ([] if CONTROL else ["ALTER SEQUENCE line NOCACHE RESTART"])
answers = set()


def work():
    while True:
        answers.update(map(str, cluster.script(*steps * 50)[: len(steps)]))


threading.Thread(target=work, daemon=True).start()
began, runs, alarms, errors = time.monotonic(), 0, [], 0
rebuilt = lambda: [it for it in cluster.members if cluster.kept(it)]
while time.monotonic() - began < 90 and not rebuilt():
    status, said = cluster.command("verify")
    runs += 1
    errors += bool(status)
    if status and "sequence" in said:
        alarms.append(said)
print(
    f"{errors} runs have failed", cluster.alarms(), re.findall(".*(?:differ|outvoted|diverged).*", cluster.output())[:6]
)
verdict(
    alarms or rebuilt(), f"rebuilt: {rebuilt()}; {len(alarms)} of {runs} runs of verify saw a difference: {alarms[:1]}"
)
