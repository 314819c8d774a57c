"""On MariaDB, a read that waits for an unchosen commit heeds neither `max_statement_time` nor `KILL QUERY`.

The primary's log node is frozen, with a lease of 10 s. Both readers have `wsrep_sync_wait = 0`.

Expected: an error or a closed session within 3 s of a limit of 1 s, or of the `KILL`. Happens: both wait until the term is given up.
In the control no commit is under way.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *
from wire import Wire

cluster = Cluster().create("--lease", "10s")
cluster.sql(ACCOUNTS)
old = cluster.roles()[0]
payer, limited, killed, killer = sessions = [Wire(PORT + old, timeout=60) for _ in range(4)]
for it in sessions:
    it.query("SET wsrep_sync_wait = 0")
limited.query("SET max_statement_time = 1")
payer.query("BEGIN; UPDATE account SET balance = 5000 WHERE id = 1")
cluster.send(f"m{old}/log", signal.SIGSTOP)
payer.send(b"\3ROLLBACK" if CONTROL else b"\3COMMIT")
time.sleep(0.5)
began, pool = time.monotonic(), ThreadPoolExecutor()
ask = lambda it: (it.query("SELECT balance FROM account WHERE id = 1")[-1][:2], round(time.monotonic() - began, 1))
reads = [pool.submit(ask, it) for it in (limited, killed)]
time.sleep(1)
killer.query(f"KILL QUERY {killed.id}")
ends = [it.result() for it in reads]
verdict(
    any(seconds > 4 for _, seconds in ends), f"the limited and the killed read ended so, after these seconds: {ends}"
)
