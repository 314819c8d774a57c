"""A MariaDB replica crashes while a table's only `FULLTEXT` index is `IGNORED`. A second one is then added.

Expected: every member finds the rows by the first index, once that is in use again. Happens: that member misses them.
In the control the index is never ignored. It is played on request.
"""

from lib import CONTROL, need, verdict, with_probe

cluster = with_probe()
cluster.sql(
    f"CREATE TABLE note (id INT PRIMARY KEY, title TEXT, body TEXT, FULLTEXT (title) {'' if CONTROL else 'IGNORED'})",
    "INSERT INTO note VALUES (1, 'invoice', 'paid'), (2, 'invoice', 'open')",
)
cluster.rest()
member = cluster.replicas()[0]
cluster.kill(f"m{member}/store")
need(cluster.revive(), "the member has not come back")
cluster.sql(
    "ALTER TABLE note ADD FULLTEXT (body)",
    "INSERT INTO note VALUES (3, 'invoice', 'new')",
    "ALTER TABLE note ALTER INDEX title NOT IGNORED",
)
cluster.rest()
cluster.restart(member)
found = [len(cluster.sql("SELECT id FROM note WHERE MATCH (title) AGAINST ('invoice')", member=it)) for it in (1, 2, 3)]
verdict(found != [3, 3, 3], f"of three rows, the members find {found}")
