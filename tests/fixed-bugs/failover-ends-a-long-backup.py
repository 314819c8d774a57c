"""`synod backup create` gives up at a change of primary, if its replica has been making the copy for over a minute.

Steps, on PostgreSQL: start `backup create`, and slow the replica's `pg_basebackup` with signals, which stands for a database of
some tens of gigabytes. After 63 s, switch the primary over to that replica. The case `restart` kills and starts its store instead.
Expected: the command ends with a backup. "A failover does not disturb it, and it starts over with another replica if its own
stays away" (operating/backups.md).
Happens: it exits with 1 at once, though the other members are healthy. It takes minutes.
With `control` the same fault comes after 5 s.

More cases: restart
"""

import sys
import time

from copier import begin_backup, slowed
from lib import CONTROL, WORK, need, read, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE filler AS SELECT id, repeat('x', 1000) FROM generate_series(1, 100000) id")
create, member, pid = begin_backup(cluster, f"{WORK}/place")
with slowed(pid, 1):
    time.sleep(5 if CONTROL else 63)
    need(
        create.poll() is None and read(f"{WORK}/create.out").endswith("making a checkpoint\n"),
        "the copy has not lasted",
    )
    if "restart" in sys.argv[3:]:
        cluster.kill(f"m{member}/store")
        cluster.start(member, parts=["store"])
    else:
        cluster.make_primary(member)
status = create.wait(150)
verdict(status, f"create has ended with {status}: {read(f'{WORK}/create.out')[-450:]}")
