"""The options file has `zero_damaged_pages = on`, and one page on the primary's disk fails its checksum. The sound members must keep their rows.

With `session`, a superuser sets it for one read instead. The control leaves the setting out.

More cases: session
"""

import sys
import time

from lib import CONTROL, verdict, wait, wait_for
from pgmember import Members

cluster = Members().create(
    conf="shared_buffers = 1MB\n" + ("" if CONTROL or "session" in sys.argv else "zero_damaged_pages = on")
)
cluster.sql("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id", "VACUUM FREEZE ANALYZE payment")
[(path,)] = cluster.sql("SELECT pg_relation_filepath('payment')")
cluster.checkpoint_all()
time.sleep(12)  # The scrub that follows each start is over.
cluster.sql(
    "CREATE TABLE other (id text PRIMARY KEY)", "INSERT INTO other SELECT md5(g::text) FROM generate_series(1, 50000) g"
)
primary, _ = cluster.roles()
with open(f"{cluster.data(primary)}/{path}", "r+b") as file:
    file.seek(5000)
    file.write(b"damage")
COUNT = "SELECT count(*) FROM payment WHERE id <= 100"
if "session" in sys.argv and not CONTROL:
    wait(lambda: cluster.sql("SET zero_damaged_pages = on", COUNT, **cluster.superuser()), 0)
cluster.ask(COUNT)
wait_for("a write", lambda: cluster.ask("INSERT INTO payment VALUES (500)") == [])
cluster.roles()
seen = {it: cluster.strong(COUNT, it) for it in cluster.members}
verdict(
    any(it != [(100,)] for it in seen.values()),
    f"of 100 payments the members have {seen}; verify exits with {cluster.command('verify')[0]}",
)
