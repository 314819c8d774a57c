"""One disk of three loses one page's last write, and all PostgreSQL members lose the payment on it.

The old page is put back while a replica is down. That member becomes the primary, and another row on the page is updated.

Expected: the two sound members keep the payment, whatever the third does.
Seen: the update carries the whole old page to them, and `synod verify` then passes. The control leaves the page alone.
"""

from lib import CONTROL, verdict, wait_for
from pgscene import checkpoint_everywhere, data_directory, strong_read, verified
from postgres import Postgres

BALANCE = "SELECT balance FROM account WHERE id = 1"
cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT)", "INSERT INTO account VALUES (1, 100), (2, 100)")
[(name,)] = cluster.sql("SELECT pg_relation_filepath('account')")
checkpoint_everywhere(cluster)
member = cluster.replicas()[0]
path = f"{data_directory(cluster, member)}/{name}"
with open(path, "rb") as file:
    old = file.read(8192)
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
checkpoint_everywhere(cluster)

cluster.kill(f"m{member}/store")
if not CONTROL:
    with open(path, "r+b") as file:
        file.write(old)
cluster.start(member, parts=["store"])
if strong_read(cluster, member, "SELECT 1", 90):
    cluster.make_primary(member)
wait_for("a write", lambda: cluster.sql("UPDATE account SET balance = 101 WHERE id = 2", "SELECT 1"))
last = {it: strong_read(cluster, it, BALANCE) for it in cluster.members}
verdict([(100,)] in last.values(), f"70 was acknowledged; the members read {last}; verify {verified(cluster)}")
