"""Both replicas are killed near the end of an ALTER TABLE ... RENAME of a table with triggers, which they run at the
same time. Their recovery calls the change whole, but some triggers' .TRN files still name the old table. A later DROP
TRIGGER then stops all writes.

It depends on timing.
"""

import os
import signal
import threading

from lib import CONTROL, MEMBERS, attack, read, wait

TRIGGERS = [f"g{n}" for n in range(8)]


def check(cluster):
    cluster.sql(
        "CREATE TABLE t (id INT PRIMARY KEY)",
        *[f"CREATE TRIGGER {it} BEFORE INSERT ON t FOR EACH ROW DO 1" for it in TRIGGERS],
    )
    cluster.settle()
    replicas = cluster.replicas()

    def kill_at_draft(member):
        pid, folder = cluster.pid(f"m{member}/store"), f"{cluster.dir}/m{member}/store/engine/d"
        wait(lambda: any(it.endswith(".TRN~") for it in os.listdir(folder)), 0 if CONTROL else 10, 0)
        os.kill(pid, signal.SIGKILL)

    killers = [threading.Thread(target=kill_at_draft, args=[m]) for m in replicas]
    [it.start() for it in killers]
    cluster.sql("ALTER TABLE t ADD b INT, RENAME TO u")
    [it.join() for it in killers]
    cluster.revive()
    for member in MEMBERS:
        print(
            member, [read(f"{cluster.dir}/m{member}/store/engine/d/{it}.TRN").split("=")[-1].strip() for it in TRIGGERS]
        )
    verdict = cluster.harm() or "nothing"
    cluster.script(*[f"DROP TRIGGER {it}" for it in TRIGGERS])
    harm = cluster.harm()
    return harm and f"`synod verify` found {verdict}; after DROP TRIGGER, {harm}"


attack(check)
