"""On a PostgreSQL replica whose store is paused, `synod_wait` ignores its time limit.

Expected: 55P03 after half a second.
Happens: no answer in ten seconds, though the server itself runs.
The control pauses nothing.
"""

from lib import *
from pgcommits import Background, start

cluster = start()
replica = cluster.replicas()[0]
session = cluster.connect(replica)
with cluster.lagging([] if CONTROL else [replica]):
    answer = Background(lambda: session.execute("SELECT synod_wait(999999, 500)")).within(10)
verdict(answer is None, f"a wait of 500 ms got {answer or 'no answer in 10 s'}")
