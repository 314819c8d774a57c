"""On a well MariaDB replica, `COM_CHANGE_USER` gets 1040 and its session is closed, just after a statement about another account.

It takes no fault. PHP's persistent connections and some pools send that request whenever they lend a connection out.

Expected: it succeeds, as a new login does. The control lets the replica catch up first. It depends on timing.
"""

from lib import *
from wire import Wire, error_of

cluster = with_probe()
owner, replica, refusals = cluster.connect(user=None), cluster.roles()[1][0], []
for number in range(10):
    session = Wire(cluster.port + replica)
    must(owner, f"CREATE USER clerk{number}")
    if CONTROL:
        cluster.catch_up(replica)
    if code := session.change_user():
        refusals.append((code, error_of(session.query("SELECT 1"))))
verdict(refusals, f"{len(refusals)} of 10 were refused. Their errors, and those of the next query: {refusals}")
