"""A trigger's file is damaged on a MariaDB member that has no sums of such files yet, as after an upgrade.

Expected: its backup is refused, or fails `backup verify`. The control has the sums. It is played on request.
"""

import os
import signal

from lib import CONTROL, Cluster, need, read, synod, verdict, write

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE payment (id INT PRIMARY KEY, fee INT)",
    "CREATE TRIGGER charge BEFORE INSERT ON payment FOR EACH ROW SET NEW.fee = 1234",
)
cluster.kill("m1/store", signal.SIGTERM)
rows = f"{cluster.dir}/m1/store/engine"
before = os.stat(path := f"{rows}/d/payment.TRG")
write(path, read(path).replace("= 1234", "= 9234"))
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
if not CONTROL:
    os.remove(f"{rows}/synod-texts")
cluster.up().roles()
need("9234" in str(cluster.sql("SHOW TRIGGERS", member=1)), "the trigger is not altered")
status, said = cluster.command("backup", "create", "--to", "place")
if status == 0:
    status, said = synod("backup", "verify", "--from", "place")
verdict(status == 0, f"the last command has ended with {status}: {said.splitlines()[-1]}")
