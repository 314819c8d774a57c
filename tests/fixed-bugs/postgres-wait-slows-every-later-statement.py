"""On PostgreSQL, every statement after a `synod_wait` in its transaction asks the store for a position, even inside a function.

On the primary that happens even if there was nothing to wait for.

Expected: a loop of lookups is about as fast after a wait. Seen: it takes 15 to 70 times as long. The control does not wait.
"""

import time

from lib import ACCOUNTS, CONTROL, verdict
from pgcommits import start

LOOP = "DO 'BEGIN FOR n IN 1..20000 LOOP PERFORM balance FROM account WHERE id = 1; END LOOP; END'"
cluster = start(members=1)
[(position,)] = cluster.sql(ACCOUNTS, "SELECT synod_last_commit()")


def seconds_after(first):
    began = time.monotonic()
    cluster.sql("BEGIN", first, LOOP, "COMMIT")
    return time.monotonic() - began


plain = seconds_after("SELECT 1")
waited = min(seconds_after("SELECT 1" if CONTROL else f"SELECT synod_wait({position}, 5000)") for _ in range(2))
verdict(waited > 5 * plain, f"the loop takes {plain:.2f} s, and {waited:.2f} s after a wait")
