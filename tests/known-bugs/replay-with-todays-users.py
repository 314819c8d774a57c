"""The log has a GRANT to a configured user who has since been removed. A member that replays the log stops at it.

With two such members at once, the cluster refuses all writes, though nobody's rows were wrong.
"""

import re

from lib import ACCOUNTS, CONTROL, Cluster, SetupFailed, one_line, user_entry, verdict, wait

cluster = Cluster().create()
entry = user_entry("ann", "secret")
cluster.sql(ACCOUNTS)
cluster.configure(lambda text: text + entry)
cluster.sql("GRANT INSERT ON d.account TO ann", member=cluster.roles()[0], user=None)
if not CONTROL:
    cluster.configure(lambda text: text.replace(entry, ""))
primary, replicas = cluster.roles()
for member in replicas:
    cluster.lose_rows(member)
for member in replicas:
    cluster.start(member, parts=["store"])
if wait(lambda: all(map(cluster.role, replicas)), 30):
    kept = [len(cluster.kept(m)) for m in replicas]
    verdict(any(kept), f"both members serve again, and have set aside {kept} folders")
why = re.search("cannot apply.*", cluster.output(replicas[0]))
if not why:
    raise SetupFailed("the members did not come back in time, for another reason")
verdict(
    True, f"a payment gets {cluster.ask('UPDATE account SET balance = 7 WHERE id = 1')}; {one_line(why.group(), 200)}"
)
