"""On PostgreSQL, a payment that timed out in an asyncpg pool and was never made reads `committed`. Needs asyncpg.

With default settings, a client takes an ID and sends one `INSERT` with a timeout. The log stalls for longer than that.
The statement's description waits for the log, so the driver gives up before it has sent the payment, and its cancel hits nothing.
The pool resets the connection, with `RESET ALL` and no `DISCARD`. Its next user asks for an ID, and pays.

Expected: the reset has spent the first ID, so the two differ, and the first reads `aborted`.
Happens: both clients get one ID, which reads `committed`.
In the control the first client sends `DISCARD TEMP` before it gives the connection back.
"""

import asyncio

import asyncpg
from lib import *
from pgcommits import start, status_of

cluster = start(lease="6s")
cluster.sql("CREATE TABLE payment (key int PRIMARY KEY)")
log = f"m{cluster.primary()}/log"


def stall():
    cluster.send(log, signal.SIGSTOP)
    time.sleep(0.05)
    threading.Timer(0.6, cluster.send, (log, signal.SIGCONT)).start()


async def pay(pool, key, timeout, meanwhile=lambda: None):
    async with pool.acquire() as session:
        txn = await session.fetchval("SELECT synod_txn_id()")
        meanwhile()
        with contextlib.suppress(TimeoutError):
            await session.execute("INSERT INTO payment VALUES ($1)", key, timeout=timeout)
        if CONTROL:
            await session.execute("DISCARD TEMP")
        return txn


async def pay_both():
    async with asyncpg.create_pool(f"postgresql://u:p@127.0.0.1:{PORT}/d", min_size=1, max_size=1) as pool:
        return await pay(pool, 1, 0.2, stall), await pay(pool, 2, 30)


first, second = asyncio.run(pay_both())
status, keys = status_of(cluster, first), cluster.sql("SELECT key FROM payment")
verdict(
    status == "committed" and (1,) not in keys,
    f"payment 1 had {first}, which reads {status}; payment 2 had {second}; the table has {keys}",
)
