"""On a well MariaDB replica, `COM_CHANGE_USER` fails just after a `REVOKE` from another account.

Expected: it succeeds, as a new login does. The control lets the replica catch up first.
It depends on timing. It is played on request.
"""

from lib import CONTROL, must, verdict, with_probe
from wire import Wire

cluster = with_probe()
owner, replica, refusals = cluster.connect(user=None), cluster.roles()[1][0], []
must(owner, "CREATE USER clerk")
for _ in range(30):
    must(owner, "GRANT SELECT ON d.* TO clerk")
    session = Wire(cluster.port + replica)
    must(owner, "REVOKE SELECT ON d.* FROM clerk")
    if CONTROL:
        cluster.catch_up(replica)
    if code := session.change_user():
        refusals.append(code)
verdict(refusals, f"{len(refusals)} of 30 were refused, with {set(refusals)}")
