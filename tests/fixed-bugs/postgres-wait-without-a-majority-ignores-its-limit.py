"""Without a majority, `synod_wait` on a PostgreSQL primary ignores its time limit.

Both followers are frozen, and a session waits 200 ms for a position. Expected: 55P03 within 2 s (guarantee 24). With `control` they run.
"""

import signal

from lib import CONTROL, verdict
from pgcommits import Background, start

cluster = start(lease="5s")
session = cluster.connect(cluster.primary())
for member in () if CONTROL else cluster.replicas():
    cluster.send(f"m{member}/log", signal.SIGSTOP)
answer = Background(lambda: session.execute("SELECT synod_wait(1000000, 200)")).within(2)
verdict(answer != "55P03", f"the answer after 2 s: {answer}")
