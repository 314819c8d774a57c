"""On each replica, a client asks for a large result and stops reading it, as a pager, a paused export or a frozen client does.
The table is changed and vacuumed on the primary, which then crashes. A query that holds up replay must be cancelled after 200 ms,
and a new primary must take writes within 10 s.

A backend that waits to write to its client ignores the cancel. Replay waits for it without end, and no member can take over until
those clients go away. The control's clients read their results.
"""

import time

from lib import CONTROL, verdict, wait
from pgmember import vacuum_under_readers


def ask(reader):
    if CONTROL:
        reader.execute("SELECT * FROM payment")
    else:
        reader.pgconn.send_query(b"SELECT * FROM payment")


cluster, primary, readers = vacuum_under_readers(16000000, ask)
status = cluster.synod("status").split("\n")[0]
cluster.crash(primary)
began = time.monotonic()
writes = lambda: cluster.sql("INSERT INTO probe VALUES (2)", connect_timeout=2) == []
if wait(writes, 60):
    gap = time.monotonic() - began
    verdict(gap > 10, f"writes stopped for {gap:.1f} s")
for reader in readers:
    reader.close()
verdict(
    True, f"no write for 60 s; writes once the readers had gone: {wait(writes, 20)}; status before the crash: {status}"
)
