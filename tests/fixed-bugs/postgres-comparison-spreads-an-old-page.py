"""One disk of three loses a page's last write. The comparison that should find it takes the payment from the two sound members.

1. A payment is inserted and acknowledged. The page from before it is put back while a replica is down.
2. That member becomes the primary. No client reads or writes the table from then on.
3. The operator runs `synod verify`. With the case `select`, a client counts the rows first.

Expected: the sound members keep the payment, and the third is named or mended.
What happens: the read sets a hint bit, for which the primary logs the whole old page. All members lose the payment.
The control leaves the page alone.

More cases: select
"""

import sys
import time

from lib import CONTROL, one_line, verdict, wait
from rightskit import Pg, checkpoint_everywhere

cluster = Pg().create()
cluster.sql("CREATE TABLE payment (id int) WITH (autovacuum_enabled = off)")
[(name,)] = cluster.sql("SELECT pg_relation_filepath('payment')")
member = cluster.replicas()[0]
path = f"{cluster.dir}/m{member}/store/engine/data/{name}"
# The first comparison of a new cluster must not read the page yet.
time.sleep(10)
cluster.sql("INSERT INTO payment VALUES (1)")
checkpoint_everywhere(cluster)
with open(path, "rb") as file:
    old = file.read(8192)
cluster.sql("INSERT INTO payment VALUES (2)")
checkpoint_everywhere(cluster)
time.sleep(2)

cluster.kill(f"m{member}/store")
if not CONTROL:
    with open(path, "r+b") as file:
        file.write(old)
cluster.start(member, parts=["store"])
cluster.roles()
cluster.make_primary(member)
cluster.roles()
if "select" in sys.argv:
    cluster.ask("SELECT count(*) FROM payment")
said = [one_line(cluster.synod("verify"), 120) for _ in range(2)]


def payments(member):
    return wait(lambda: cluster.sql("TABLE payment", member=member, options="-c synod.strong_reads=on"), 60)


seen = {it: payments(it) for it in cluster.members}
verdict(
    [(1,)] in seen.values(), f"two were acknowledged, member {member} had the old page; now {seen}; verify said {said}"
)
