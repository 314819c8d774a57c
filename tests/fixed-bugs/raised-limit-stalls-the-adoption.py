"""Members that follow an old PostgreSQL server stop replaying if that is restarted with a higher `max_wal_senders` or its kin.

They go on receiving, so `pg_stat_replication` shows them streaming with all WAL flushed. Only `replay_lsn` stands still.

Expected: as the manual says, each member restarts with that value, and the cluster takes writes after step 3. The control
restarts the old server with its settings unchanged.
"""

from lib import CONTROL, need, succeed, verdict, wait, wait_for
from moving import OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE t (id int)", user="app")
cluster, result = old.lay_out()
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
old.set(f"max_wal_senders = {10 if CONTROL else 20}")
succeed(old.pg_ctl("restart"))
[(end,)] = old.sql("INSERT INTO t VALUES (1)", "SELECT pg_current_wal_flush_lsn()::text")
wait_for("the members", lambda: len(old.sql(f"SELECT 1 FROM pg_stat_replication WHERE flush_lsn >= '{end}'")) == 3)
succeed(old.hand_over())
rows = wait(lambda: as_app(cluster, "INSERT INTO t VALUES (2)", "SELECT * FROM t"), 60)
verdict(
    not rows, f"60 s after step 3 a write gives {rows}; replay is paused on {cluster.saying('recovery has paused')}"
)
