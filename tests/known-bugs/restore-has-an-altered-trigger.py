"""One byte of a trigger's file goes bad on the member before a backup. `verify` passes, and the restored cluster runs
the altered trigger. It counts as gone if `create` or `verify` fails.
"""

import time

from lib import CONTROL, PORT, Cluster, read, succeed, synod, verdict, write

cluster = Cluster().create(members=1)
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, fee INT)",
    "CREATE TRIGGER fee BEFORE INSERT ON t FOR EACH ROW SET NEW.fee = 10",
)
time.sleep(3)
file = f"{cluster.dir}/m1/store/engine/d/t.TRG"
write(file, read(file) if CONTROL else read(file).replace("= 10", "= 90"))
if cluster.command("backup", "create", "--to", "place")[0] or synod("backup", "verify", "--from", "place")[0]:
    verdict(False, "the damage was noticed")
restored = Cluster("restored", PORT + 50)
succeed(restored.restore("place"))
fee = restored.up().sql("INSERT t (id) VALUES (1)", "SELECT fee FROM t")[0][0]
verdict(fee != 10, f"verify passed; the trigger set a fee of 10, and in the restore it sets {fee}")
