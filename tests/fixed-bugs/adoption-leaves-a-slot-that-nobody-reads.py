"""Adopting PostgreSQL with a log-only member makes a slot for it too, so the old server keeps all WAL until its disk is full.

Expected: once all members have caught up, the old server can remove its WAL. With `control` there are three full members.
With `standby` the third is a standby, which must follow too.

More cases: standby
"""

import sys

from lib import CONTROL, need, succeed, verdict
from moving import OldPostgres

old = OldPostgres("max_wal_size = 32MB", "min_wal_size = 32MB")
more = () if CONTROL else ("--standbys" if "standby" in sys.argv else "--log-only", 1)
cluster, result = old.lay_out(*more, members=3 if CONTROL else 2)
succeed(result)
old.start_members(cluster)
if more:
    cluster.start(3, parts=["log", "store"] if "standby" in sys.argv else ["log"])
for _ in range(12):
    old.sql("CREATE TABLE t (id int)", "DROP TABLE t", "SELECT pg_switch_wal()")
    need(old.has_caught_up(2 if "--log-only" in more else 3), "the members do not follow")
    old.sql("CHECKPOINT")
((kept,),) = old.sql("SELECT sum(size)::bigint >> 20 FROM pg_ls_waldir()")
verdict(
    kept > 128,
    f"it keeps {kept} MiB of WAL; idle slots: {old.sql('SELECT slot_name FROM pg_replication_slots WHERE NOT active')}",
)
