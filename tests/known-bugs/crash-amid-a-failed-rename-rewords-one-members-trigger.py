"""On MariaDB, members word a trigger differently after their primary has crashed amid a `RENAME TABLE` that then reads `void`.

Expected: `SHOW CREATE TRIGGER` says the same on every member. Seen: the former primary has another wording, of the same meaning.
With `control` nothing crashes. It depends on timing.
It is played on request.
"""

import os
import threading

from lib import CONTROL, must, need, run, verdict, wait, with_probe

TABLES = range(25)
cluster = with_probe()
cluster.sql("CREATE TABLE taken (id INT PRIMARY KEY)")
for it in TABLES:
    cluster.sql(
        f"CREATE TABLE a{it} (id INT PRIMARY KEY)",
        f"CREATE TRIGGER g{it} BEFORE INSERT ON d.a{it} FOR EACH ROW SET @last = NEW.id",
    )
primary, session = cluster.primary(), cluster.connect()
[(txn,)] = must(session, "SELECT synod_txn_id()")
rename = "RENAME TABLE " + "".join(f"a{it} TO z{it}, " for it in TABLES) + "probe TO taken"
client = threading.Thread(target=run, args=(session, rename))
client.start()
if not CONTROL:
    need(wait(lambda: os.path.exists(f"{cluster.dir}/m{primary}/store/engine/d/z2.TRG"), 20, 0.001), "it was too quick")
    cluster.crash(primary)
    cluster.start(primary)
client.join()
need(cluster.settle(60), "the members do not all serve")
status = cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0]
wordings = {cluster.sql("SHOW CREATE TRIGGER g0", member=it)[0][2] for it in cluster.members}
verdict(len(wordings) > 1, f"the change reads {status}, and the members have {wordings}")
