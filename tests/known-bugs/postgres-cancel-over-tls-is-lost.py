"""On PostgreSQL, the router holds a request to cancel that comes over TLS during a switchover. Needs asyncpg.

A payment waits for a lock as a switchover begins. Its client cancels it, and a second later the lock is released.

Expected: nothing is paid. Happens: the payment commits. The control uses no TLS.
It is played on request.
"""

import asyncio
import contextlib

import asyncpg
from lib import CONTROL, PORT, SYNOD, spawn, verdict, wait_for
from pgcommits import Background, start, waits_for_a_lock

cluster = start(lease="12s")
cluster.sql("CREATE TABLE account AS SELECT 100 AS balance")
holder, idle = cluster.connect(), cluster.connect()
holder.execute("BEGIN; SELECT FROM account FOR UPDATE")


def switch_over():
    wait_for("the payment to wait", lambda: waits_for_a_lock(cluster))
    spawn("switchover.out", SYNOD, "switchover", "--dir", cluster.dir)
    wait_for("the switchover to begin", lambda: Background(lambda: idle.execute("SELECT 1")).within(5) != "ok")


async def pay():
    session = await asyncpg.connect(f"postgresql://u:p@127.0.0.1:{PORT}/d", ssl=False if CONTROL else "require")
    payment = asyncio.create_task(session.execute("UPDATE account SET balance = 0"))
    await asyncio.to_thread(switch_over)
    payment.cancel()
    await asyncio.sleep(1)
    with contextlib.suppress(Exception):
        holder.execute("ROLLBACK")
    await asyncio.sleep(1)


asyncio.run(pay())
[(balance,)] = wait_for("a primary", lambda: cluster.sql("TABLE account"))
verdict(balance != 100, f"after the cancel the balance is {balance}")
