"""On a PostgreSQL replica whose store is paused, `synod_wait` ignores its time limit.

Expected: 55P03 after half a second, and `pending` from a lookup after five.
Happens: no answer in ten seconds, though the server itself runs.
The control pauses nothing.
"""

from lib import *
from pgcommits import Background, one, start

cluster = start()
replica = cluster.replicas()[0]
session, asker = cluster.connect(replica), cluster.connect(replica)
[(txn,)] = cluster.sql("SELECT synod_txn_id()")
with cluster.lagging([] if CONTROL else [replica]):
    lookup = Background(lambda: one(asker, f"SELECT synod_txn_status('{txn}')"))
    answer = Background(lambda: session.execute("SELECT synod_wait(999999, 500)")).within(10)
    looked = lookup.within(20)
verdict(None in (answer, looked), f"a wait of 500 ms got {answer or 'no answer in 10 s'}, and a lookup {lookup.result}")
