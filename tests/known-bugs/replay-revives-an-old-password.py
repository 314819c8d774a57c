"""A configured user's password was set by SQL, and later replaced in [[users]]. On a member that replays the log, the
old one works again.
"""

import contextlib
import time

import pymysql
from lib import ACCOUNTS, CONTROL, Cluster, run, user_entry, verdict

cluster = Cluster().create(store__compare_interval="2s")
cluster.sql(ACCOUNTS)
first, last = user_entry("ann", "first"), user_entry("ann", "last")
cluster.configure(lambda text: text + first)
if not CONTROL:
    cluster.sql("SET PASSWORD FOR ann = PASSWORD('leaked')", member=cluster.roles()[0], user=None)
cluster.configure(lambda text: text.replace(first, last))
_, (member, _) = cluster.roles()
cluster.lose_rows(member)
cluster.start(member, parts=["store"])
cluster.roles()
time.sleep(20)
cluster.roles()


def opens(password):
    with contextlib.suppress(pymysql.Error), cluster.connect(member, "ann", password) as session:
        return not isinstance(run(session, "SELECT * FROM account"), int)


works = [password for password in ("leaked", "last") if opens(password)]
verdict(
    works != ["last"],
    f"ten intervals after the rebuild, these passwords work on it: {works}; status says {cluster.status()['health']}",
)
