"""3,000 strangers come at once with a wrong password, and an honest login from their address then waits or fails.
The control has no strangers.

It depends on timing. It is played on request.
"""

import contextlib
import resource
import socket

from lib import CONTROL, PORT, Cluster, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = Cluster().create("--lease", "3s", engine="rowstore", members=1)
# A handshake response of protocol 4.1, for the user u.
LOGIN = (0x8201).to_bytes(4, "little") + bytes(4) + b"\x2d" + bytes(23) + b"u\0\x14" + b"x" * 20
crowd = [socket.create_connection(("127.0.0.1", PORT + 1)) for _ in range(0 if CONTROL else 3000)]
for stranger in crowd:
    with contextlib.suppress(OSError):
        stranger.sendall(len(LOGIN).to_bytes(3, "little") + b"\1" + LOGIN)
gap = cluster.seconds_until(1, "SELECT 1", 30)
verdict(gap is None or gap > 3, f"the honest login took {'over 30' if gap is None else gap} s")
