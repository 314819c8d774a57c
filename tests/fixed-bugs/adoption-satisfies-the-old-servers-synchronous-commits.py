"""Members that follow an old PostgreSQL count as its synchronous standbys, so its own failover loses acknowledged commits.

Steps: the old server has one standby, and `synchronous_standby_names = '*'`. Do steps 1 and 2 of the adoption. The standby is
restarted for maintenance, and a client pays meanwhile. The primary's machine dies, and the standby is promoted.
Expected: as before the adoption, the payment waits for the standby, or is somewhere that can serve it.
Happens: a member acknowledges it. The promoted standby lacks it, and the members never serve, since no handover can come.
With `control` the members are not started. With `named` the setting has the default name of a standby, and with `later` it
is changed while the members follow.

More cases: named, later
"""

import sys
import threading

import psycopg
from lib import CONTROL, need, succeed, verdict, wait
from moving import OLD_PORT, OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", "INSERT INTO payment VALUES (1)", user="app")
standby = f"{old.home}/standby"
succeed(
    old.tool(
        "pg_basebackup", "-R", "-c", "fast", "-D", standby, "-d", f"postgresql://postgres:secret@127.0.0.1:{OLD_PORT}"
    )
)
control = lambda *words: succeed(
    old.tool("pg_ctl", "-D", standby, "-l", f"{old.home}/standby.log", "-o", f"-p {OLD_PORT + 1}", *words)
)
control("start")
names = "walreceiver" if {"named", "later"} & {*sys.argv} else "*"
old.set(f"synchronous_standby_names = '{names}'")
succeed(old.pg_ctl("reload"))
cluster, (status, said) = old.lay_out()
if status and "synchronous_standby_names" in said:
    verdict(False, said)
succeed((status, said))
if not CONTROL:
    old.start_members(cluster)
    need(old.has_caught_up(4), "the members do not follow")
if "later" in sys.argv:
    old.set("synchronous_standby_names = '*'")
    succeed(old.pg_ctl("reload"))
    wait(lambda: len(old.sql("SELECT 1 FROM pg_stat_replication")) == 1)
control("stop")
acknowledged = []
threading.Thread(
    target=lambda: wait(lambda: acknowledged.append(old.sql("INSERT INTO payment VALUES (2)", user="app")), 0),
    daemon=True,
).start()
wait(lambda: acknowledged, 8)
was_acknowledged = bool(acknowledged)
print(old.sql("SELECT application_name, sync_state FROM pg_stat_replication"))
succeed(old.pg_ctl("stop", "-m", "immediate"))
control("start")
control("promote")
there = (
    psycopg.connect(f"postgresql://app:secret@127.0.0.1:{OLD_PORT + 1}/d").execute("SELECT id FROM payment").fetchall()
)
here = was_acknowledged and wait(lambda: as_app(cluster, "SELECT id FROM payment"), 15)
verdict(
    was_acknowledged and (2,) not in there + (here or []),
    f"payment 2 acknowledged: {was_acknowledged}; the promoted standby has {there}, and the cluster serves {here or 'nothing'}",
)
