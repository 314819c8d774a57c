"""On PostgreSQL, wrong passwords are counted, but not slowed.

Steps: give the primary ten wrong passwords, one after the other.

Expected: "A wrong password is logged, and answered after half a second", and the alert's metric counts them.
What happens: each is answered at once.

With `control` the same is done on MariaDB.
"""

import re
import time

from bythebook import Ledger, get
from lib import CONTROL, PORT, need, verdict

cluster = Ledger("ledger").init("mariadb" if CONTROL else "postgres")
primary, times = cluster.primary(), []
for _ in range(10):
    began = time.monotonic()
    need(
        re.search("denied|authentication failed", cluster.attempt("SELECT 1", member=primary, password="wrong")),
        "no denial",
    )
    times.append(time.monotonic() - began)
time.sleep(2)
counts = re.findall(r"^synod_sql_denied_logins_total\S* (\S+)", get(PORT + 40 + primary, "/metrics")[1], re.MULTILINE)
verdict(
    min(times) < 0.4 or sum(map(float, counts)) < 10,
    f"the fastest answer took {min(times):.2f} s; the metric: {counts}",
)
