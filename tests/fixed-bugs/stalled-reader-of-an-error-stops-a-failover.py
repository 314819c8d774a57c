"""On each replica, a client stops reading while it is sent a long error message. The table is changed and vacuumed on the primary,
which then crashes. A session that holds up replay must be ended, and a new primary must take writes within 10 s.

The server sends an error before it aborts the transaction, and holds off all interrupts meanwhile, SIGTERM too.
The message quotes the value that could not be cast. In the control, the clients stall on rows.
"""

import time

from lib import CONTROL, verdict, wait
from pgmember import vacuum_under_readers

QUERY = b"SELECT note FROM payment" if CONTROL else b"SELECT note::int FROM payment"
cluster, primary, readers = vacuum_under_readers(8000000, lambda reader: reader.pgconn.send_query(QUERY))
cluster.crash(primary)
began = time.monotonic()
writes = wait(lambda: cluster.sql("INSERT INTO probe VALUES (2)", connect_timeout=2) == [], 30)
gap = time.monotonic() - began
verdict(gap > 10, f"writes stopped for {'over ' * (not writes)}{gap:.1f} s")
