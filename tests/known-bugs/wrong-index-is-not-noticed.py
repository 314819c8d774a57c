"""An entry of a secondary index is altered on a MariaDB replica, under a valid checksum. That member misses the row,
and `synod verify` passes. The control alters the row itself.

It is played on request.
"""

import signal

from lib import CONTROL, Cluster, editing_page, verdict

ROWS, INDEX = 3, 4
cluster = Cluster().create("--lease", "3s", store__compare_interval="0s")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), KEY (name))", "INSERT t VALUES (1, 'needle')")
_, (replica, _) = cluster.roles()
cluster.catch_up(replica)
cluster.kill(f"m{replica}/store", signal.SIGTERM)
with editing_page(f"{cluster.dir}/m{replica}/store/engine/d/t.ibd", ROWS if CONTROL else INDEX) as page:
    page[page.index(b"needle")] = ord("m")
cluster.start(replica, parts=["store"])
cluster.roles()
cluster.catch_up(replica)
found = cluster.sql("SELECT id FROM t WHERE name = 'needle'", member=replica)
status, said = cluster.command("verify")
verdict(not found and status == 0, f"the index finds {found}; {said}")
