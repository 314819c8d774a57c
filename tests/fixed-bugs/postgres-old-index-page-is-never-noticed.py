"""One disk loses the last write of a page of a PostgreSQL primary key's index. Nothing ever compares indexes.

Expected: the member is found out, or at least never denies the payment.
Seen: `synod verify` passes. As the primary, the member finds no payment under that key, and takes the same key again, so
a retry by key pays twice on every member. The control leaves the page alone.
"""

import contextlib

from lib import CONTROL, SetupFailed, verdict, wait_for
from pgscene import checkpoint_everywhere, data_directory, strong_read, verified
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, cents INT)", "INSERT INTO payment VALUES (1, 10)")
[(name,)] = cluster.sql("SELECT pg_relation_filepath('payment_pkey')")
checkpoint_everywhere(cluster)
member = cluster.replicas()[0]
path = f"{data_directory(cluster, member)}/{name}"
with open(path, "rb") as file:
    old = file.read()[8192:16384]
cluster.sql("INSERT INTO payment VALUES (2, 30)")
checkpoint_everywhere(cluster)

cluster.kill(f"m{member}/store")
if not CONTROL:
    with open(path, "r+b") as file:
        file.seek(8192)
        file.write(old)
cluster.start(member, parts=["store"])
strong_read(cluster, member, "SELECT 1", 90)
before = verified(cluster)
if strong_read(cluster, member, "SELECT 1", 90):
    cluster.make_primary(member)
found = wait_for("a read", lambda: cluster.sql("SELECT count(*) FROM payment WHERE id = 2"))
with contextlib.suppress(SetupFailed):
    cluster.sql("INSERT INTO payment VALUES (2, 30)")
last = {it: strong_read(cluster, it, "SELECT sum(cents) FROM payment WHERE id + 0 = 2") for it in cluster.members}
is_wrong = found != [(1,)] or [(60,)] in last.values()
verdict(is_wrong, f"verify {before}; the key finds {found[0][0]} rows; after a retry of 30 the members have {last}")
