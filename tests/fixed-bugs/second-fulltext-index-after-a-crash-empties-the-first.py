"""On MariaDB, a second `FULLTEXT` index that is added some time after a crash takes recent rows out of the first.

More cases: all
A table has a full-text index on `title`, and some recent rows. A replica is killed while it is idle, and comes back.
In `all` every member is. Before anything else is written to the table, a migration adds a second full-text index.

Expected: every member finds the rows by `MATCH (title)`.
What happens: a member that had crashed finds none of them, even after a restart. `synod verify` passes.
The control stops the replica in good order.
It is played on request.
"""

from lib import *

SEARCH = "SELECT id FROM note WHERE MATCH (title) AGAINST ('invoice') ORDER BY id"

cluster = with_probe()
cluster.sql(
    "CREATE TABLE note (id INT PRIMARY KEY, title TEXT, body TEXT, FULLTEXT (title))",
    "INSERT INTO note VALUES (1, 'invoice', 'paid'), (2, 'invoice', 'open')",
)
cluster.rest()
member = cluster.replicas()[0]
if CONTROL:
    cluster.restart(member)
elif "all" in sys.argv:
    cluster.crash(*cluster.members)
else:
    cluster.kill(f"m{member}/store")
need(cluster.revive(), "the members have not come back")
cluster.sql("ALTER TABLE note ADD FULLTEXT (body)", "INSERT INTO note VALUES (3, 'invoice', 'new')")
cluster.rest()
cluster.restart(member)
cluster.settle()
found = [cluster.sql(SEARCH, member=it) for it in cluster.members]
verdict(any(len(it) != 3 for it in found), f"the members find {found}; status and verify have found: {cluster.harm()}")
