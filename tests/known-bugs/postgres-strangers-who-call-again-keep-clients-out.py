"""On PostgreSQL, callers without a password take most connections, if each calls again as soon as it is dropped.

Expected: at least half of a client's logins succeed. The control has 10 such callers in place of 150.
It depends on timing. It is played on request.
"""

import contextlib
import socket
import struct
import threading
import time

from lib import CONTROL, PORT, verdict
from rightskit import Pg

HELLO = struct.pack("!II", 21, 3 << 16) + b"user\0nobody\0\0"


def call_again():
    while time.monotonic() < end:
        with contextlib.suppress(OSError), socket.socket() as stranger:
            stranger.settimeout(30)
            stranger.bind(("127.0.0.9", 0))
            stranger.connect(("127.0.0.1", PORT + 1))
            stranger.sendall(HELLO)
            while stranger.recv(1000):
                pass
        time.sleep(0.05)


cluster = Pg().create(members=1, store__max_connections=100)
end, answers = time.monotonic() + 25, []
for _ in range(10 if CONTROL else 150):
    threading.Thread(target=call_again, daemon=True).start()
time.sleep(3)
while time.monotonic() < end:
    answers.append(cluster.ask("SELECT 1") == [(1,)])
    time.sleep(0.2)
verdict(sum(answers) * 2 < len(answers), f"{sum(answers)} of {len(answers)} logins have succeeded")
