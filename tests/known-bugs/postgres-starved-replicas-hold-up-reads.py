"""Both PostgreSQL replicas get next to no time to replay, beside a writer. Reads on the primary then wait for about a lease period.

Expected: they take under a second. In the control only one replica is starved. It depends on timing. It is played on request.
"""

import os
import signal
import time

from lib import CONTROL, verdict
from pgcommits import Background
from pgmember import Members


def keep_writing():
    with cluster.connect() as writer:
        while time.monotonic() < end:
            writer.execute("INSERT INTO visit SELECT generate_series(1, 100)")


def starve(pid):
    while time.monotonic() < end:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(2)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.002)


cluster = Members().create()
cluster.sql("CREATE TABLE account AS SELECT 100 balance", "CREATE TABLE visit (id INT)")
_, replicas = cluster.roles()
reader, waits = cluster.connect(), []
end = time.monotonic() + 40
for member in replicas[: 1 if CONTROL else 2]:
    Background(lambda member=member: starve(cluster.child(member, "startup")))
for _ in range(3):
    Background(keep_writing)
while (began := time.monotonic()) < end:
    Background(lambda: reader.execute("SELECT balance FROM account")).within(10)
    waits.append(round(time.monotonic() - began, 1))
    time.sleep(0.2)
slow = [it for it in waits if it > 1]
verdict(len(slow) > 1, f"of {len(waits)} reads, these took over a second: {slow}")
