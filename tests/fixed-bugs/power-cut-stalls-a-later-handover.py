"""If the old PostgreSQL server loses power while the members follow it, a step 3 in the next two hours never ends.

Each store nearly always has a `psql` waiting there in `pg_sleep(1)`, with no time limit. Its answer is lost, and only the
kernel's keepalive would end the wait. Replication connects again by itself, so `pg_stat_replication` shows all three caught up.
A relay stands for the machine that has forgotten its connections.

Expected: the cluster takes writes after step 3. In the control the server only crashes, which closes its connections.
"""

from lib import CONTROL, need, succeed, verdict, wait
from moving import OldPostgres, Relay, as_app

old, relay = OldPostgres(), Relay()
old.sql("CREATE TABLE t (id int)", user="app")
cluster, result = old.lay_out(url=f"postgresql://postgres@127.0.0.1:{relay.PORT}/postgres")
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
sleepers = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND now() - query_start < '0.8 s'"
wait(lambda: len(old.sql(sleepers)) == 3, 15)
if not CONTROL:
    relay.forget_connections()
succeed(old.pg_ctl("restart", "-m", "immediate"))
old.sql("INSERT INTO t VALUES (1)")
need(old.has_caught_up(), "the members do not follow again")
succeed(old.hand_over())
rows = wait(lambda: as_app(cluster, "INSERT INTO t VALUES (2)", "SELECT * FROM t"), 60)
verdict(
    not rows, f"60 s after step 3 a write gives {rows}; members that have taken over: {cluster.saying('handed over')}"
)
