"""At the readers' port, a change of database succeeds although that database's `DROP` was acknowledged.

On MariaDB, or with the case `rowstore` on that. The replicas' stores are paused during the `DROP`.

Expected: 1049, or another error. Happens: OK. The control makes a read first.
With `login` it is named as the session opens. It is played on request.

More cases: rowstore, login
"""

from lib import *
from wire import Wire, error_of

cluster = Cluster().create("--lease", "3s", engine="rowstore" if "rowstore" in sys.argv else "mariadb")
cluster.sql(ACCOUNTS)
replicas, stale = cluster.roles()[1], 0
for turn in range(10):
    cluster.sql(f"CREATE DATABASE gone{turn}")
    for member in replicas:
        cluster.script("SET synod_read = 'latest'", "SELECT * FROM account", member=member)
    reader = Wire(PORT + 10)
    with cluster.lagging(replicas):
        cluster.sql(f"DROP DATABASE gone{turn}")
        if CONTROL:
            reader.send(b"\3SELECT * FROM account")
        reader.send(b"\2gone%d" % turn)
    if "login" in sys.argv:
        stale += not failed(cluster.ask("SELECT 1", 10, database=f"gone{turn}"))
    if CONTROL:
        reader.results()
    stale += not error_of(reader.results())
verdict(stale, f"{stale} of 10 dropped databases were accepted")
