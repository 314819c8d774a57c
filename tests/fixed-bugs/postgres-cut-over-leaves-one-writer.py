"""However a PostgreSQL cut-over is disturbed, only one side ever takes writes, and the cluster has every acknowledged one.

A client pays on each side throughout. At the end the old server is promoted, as a failover manager would. The cases:

    (none)       before it, the old server is twice restarted as a standby and promoted
    late         the command is run only after the restart
    interrupted  the command is killed before the restart, and again as the old server is closed
    unlogged     an unlogged table is made in another database after step 1
    undone       member 3 is down for it, and comes back when the old server is a primary again
    stranded     the stores stand still as the old server is closed, and crash; that is then restarted as a primary

More cases: late, interrupted, unlogged, undone, stranded
"""

import itertools
import os
import signal
import sys
import threading
import time

from lib import need, succeed, verdict, wait, wait_for
from moving import OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
cluster, result = old.lay_out()
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
numbers, there, here, done = itertools.count(), [], [], threading.Event()


def pay(run, acknowledged):
    while not done.wait(0.1):
        number = next(numbers)
        if wait(lambda number=number: run(f"INSERT INTO payment VALUES ({number}) RETURNING id"), 0):
            acknowledged.append(number)


def insist(sql):
    return old.sql("SET default_transaction_read_only = off", sql, user="app", options=old.PAST_THE_CLOSING)


def is_closed():
    return old.sql("SHOW synchronous_standby_names") != [("",)]


for side in ((insist, there), (lambda sql: as_app(cluster, sql), here)):
    threading.Thread(target=pay, args=side, daemon=True).start()
wait_for("a payment", lambda: there)

match sys.argv[3:]:
    case []:
        for _ in range(2):
            succeed(old.restart_as_standby())
            if wait(lambda: here, 8):
                verdict(True, "the cluster takes writes without a cut-over")
            succeed(old.pg_ctl("promote"))
            count = len(there)
            wait_for("a payment", lambda count=count: len(there) > count)
    case ["late"]:
        succeed(old.restart_as_standby())
    case ["interrupted"]:
        old.begin_cut_over().kill()
        moving = old.begin_cut_over()
        succeed(old.restart_as_standby())
        wait_for("the closing", is_closed)
        moving.kill()
    case ["unlogged"]:
        old.sql(
            "CREATE UNLOGGED TABLE cart (id serial PRIMARY KEY)", "INSERT INTO cart DEFAULT VALUES", dbname="postgres"
        )
        status, said = old.hand_over()
        need(status and "unlogged" in said, said)
        need(old.sql("ALTER TABLE cart SET LOGGED", "TABLE cart", dbname="postgres"), "the row is gone")
    case ["undone"]:
        cluster.crash(3)
    case ["stranded"]:
        moving = old.begin_cut_over()
        succeed(old.restart_as_standby())
        need(wait(is_closed, 60, 0), "it was not closed")
        for member in cluster.members:
            cluster.send(f"m{member}/store", signal.SIGSTOP)
        moving.kill()
        cluster.crash(*cluster.members)
        os.remove(f"{old.dir}/standby.signal")
        succeed(old.pg_ctl("restart"))
        cluster.start(*cluster.members)

succeed(old.hand_over())
wait_for("a payment in the cluster", lambda: here)
count = len(there)
succeed(old.pg_ctl("promote"))
if "undone" in sys.argv:
    cluster.start(3)
wait_for("a commit that is held", lambda: old.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
need(not wait(lambda: old.sql("INSERT INTO payment VALUES (-1) RETURNING id"), 0), "the old server takes a write")
succeed(old.hand_over())
time.sleep(1)
done.set()
paid = {(it,) for it in there + here}
lacking = [
    it for it in cluster.members if not wait(lambda it=it: paid <= {*as_app(cluster, "TABLE payment", member=it)}, 90)
]
verdict(
    lacking or len(there) > count,
    f"of {len(paid)} payments, members {lacking} lack some; the old server has taken {len(there) - count} too late",
)
