"""A `GRANT` that is allowed for one account and denied for another stops the primary. Two retries stop the whole cluster.

1. `tenant` has all rights on its own database, with `GRANT OPTION`.
2. It sends `GRANT SELECT ON own.* TO colleague, newcomer IDENTIFIED BY ...`, though it may not create accounts.
3. It tries again, until it has been denied three times. Any member that has exited is then started again.

Expected: 1410, as on a stock server, or another refusal. All members go on serving.
What happens: all three stay `recovering`, and the cluster has no primary. With `control` only the newcomer is named.
With the case `trimmed`, the log has been trimmed first, as in any older cluster.

More cases: trimmed
"""

import sys
import time

from lib import CONTROL, SHORT_LOG, verdict, with_probe

cluster = with_probe(**SHORT_LOG if "trimmed" in sys.argv else {})
cluster.sql(
    "CREATE DATABASE own; CREATE USER tenant IDENTIFIED BY 't', colleague IDENTIFIED BY 'c'",
    "GRANT ALL ON own.* TO tenant WITH GRANT OPTION",
    user=None,
)
if "trimmed" in sys.argv:
    cluster.trim()
grant = f"GRANT SELECT ON own.* TO {'' if CONTROL else 'colleague, '}newcomer IDENTIFIED BY 'n'"
answers, deadline = [], time.monotonic() + 15
while time.monotonic() < deadline and answers.count(1410) < 3:
    answers.append(cluster.ask(grant, user="tenant", password="t", database="own", timeout=12))
    time.sleep(0.3)
is_well = cluster.revive(45)
print(cluster.synod("status"))
kept = {it: len(cluster.kept(it)) for it in cluster.members}
verdict(
    not is_well or cluster.alarms(),
    f"answers {answers[:8]}; all serve again: {bool(is_well)}; rows set aside: {kept}; {cluster.alarms()}",
)
