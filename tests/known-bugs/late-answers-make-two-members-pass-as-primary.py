"""A primary that is cut off passes `/health/primary` beside its successor, if its followers' last answers come late.

A short cut does that: TCP backs off, and then delivers old answers in one direction before it resumes in the other.
The leader takes those for signs of life, and keeps its lease for half a period from their arrival.

Expected: once the successor has taken a write, the former primary fails the check. In the control no answer comes late.
It is played on request.
"""

import contextlib
import http.client
import threading
import time

import lib
from lib import CONTROL, Cluster, must, need, verdict, wait_for

LEASE = 6
is_open = {(sender, receiver): threading.Event() for sender in lib.MEMBERS for receiver in lib.MEMBERS}


class HoldingLink(lib.Link):
    """Holds back what goes in either direction, while that is not open."""

    def __init__(self, port, target):
        self.ends = divmod(port - lib.PORT - 40, 10)
        super().__init__(port, target)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            way = self.ends[::-1] if source.getpeername()[1] == self.target else self.ends
            while chunk := source.recv(1 << 18):
                is_open[way].wait()
                sink.sendall(chunk)
        self.hang_up(source, sink)


def passes(member):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.port + 40 + member, timeout=5)) as link:
        link.request("GET", "/health/primary")
        return link.getresponse().status == 200


for way in is_open.values():
    way.set()
lib.Link = HoldingLink
cluster = Cluster().create("--lease", f"{LEASE}s", engine="rowstore", relays=True)
cluster.sql("CREATE DATABASE IF NOT EXISTS d", "CREATE TABLE d.t (id INT PRIMARY KEY)", database=None)
old, others = cluster.primary(), cluster.replicas()
need(passes(old), "the primary fails the check")

for other in others:
    is_open[other, old].clear()
time.sleep(0.11 * LEASE)  # for one more heartbeat
for other in others:
    is_open[old, other].clear()
time.sleep(0.27 * LEASE)
for other in [] if CONTROL else others:
    is_open[other, old].set()
time.sleep(0.02 * LEASE)
for other in others:
    is_open[other, old].clear()

new = wait_for("a successor", lambda: next(filter(passes, others), None))
with cluster.connect(new) as session:
    must(session, "INSERT INTO t VALUES (1)")
wrote, seconds = time.monotonic(), 0
while passes(old) and seconds < 3 * LEASE:
    seconds = time.monotonic() - wrote
    time.sleep(0.01)
verdict(seconds > 0, f"member {old} passed as the primary for {seconds:.2f} s after member {new} had taken a write")
