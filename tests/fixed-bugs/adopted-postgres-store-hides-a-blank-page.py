"""`--adopt STORE` on PostgreSQL founds a new cluster on a page that has become blank, though the store's census knows better.

Steps: fill a table, let the census count it, and stop the cluster. Zero one page of it in one store. The case `short`, which cuts the
file, passes. Adopt that store, as force.md says for when no log is left.
Expected: it is refused, as that member's own start would refuse it, so that the operator takes another store.
With `control` the file is left alone. With `member`, the member is started instead, to show that the census knows.

More cases: short
"""

import re
import time

from lib import CONTROL, PORT, need, verdict, wait
from postgres import Postgres
from toolskit import case, last_line

cluster = Postgres().create("--lease", "3s", store__max_connections=50)
cluster.sql("CREATE TABLE payment AS SELECT i AS id, 1 AS amount FROM generate_series(1, 20000) i")
((path,),) = cluster.sql("SELECT pg_relation_filepath('payment')")
member = cluster.primary()
for _ in range(3):
    cluster.sql("CHECKPOINT", **cluster.superuser())
    time.sleep(5)
file = cluster.file(member, path)
cluster.must("down")
if not CONTROL:
    with open(file, "r+b") as it:
        if not case("short"):
            it.seek(8192 * 5), it.write(bytes(8192))
        else:
            it.truncate(8192 * 40)
if case("member"):
    cluster.synod("up")
    wait(lambda: cluster.sql("SELECT count(*) FROM payment", member=member), 5)
    verdict(
        False, need(wait(lambda: re.search(".*damaged.*", cluster.output(member)), 20), "the member has not noticed")[0]
    )
new = Postgres("new", PORT + 50)
status, said = new.command(
    "up",
    "--engine",
    "postgres",
    "--adopt",
    f"{cluster.dir}/m{member}/store",
    "--port",
    new.port,
    "--database",
    "d",
    *new.LOGIN,
    "--set",
    "store.max_connections=50",
    "--lease",
    "3s",
)
if status:
    need(not CONTROL, said)
    verdict(False, "refused: " + last_line(said))
((count,),) = new.sql("SELECT count(*) FROM payment")
verdict(
    count != 20000,
    f"the new cluster has {count} of 20000 payments; status is {new.status()['health']}; verify: {last_line(new.synod('verify'))}",
)
