"""An ordinary user writes one WAL record of just under 1 GiB, with `pg_logical_emit_message`. That may be refused, but must cost no
member its rows. The primary then crashes, and is started again. There are two members, to save disk.

The cutter lets the record into the log, though no server can read it back. The replica gives its rows up at once, and the primary does
as soon as it restarts. The control's record is 64 KiB shorter.

It takes minutes, 5 GB of disk and 8 GB of memory.
"""

import signal

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create(members=2, conf="max_wal_size = 8GB")
cluster.sql("CREATE TABLE payment AS SELECT generate_series(1, 1000) id")
primary, _ = cluster.roles()
length = (1 << 30) - (65536 if CONTROL else 1024)
answer = cluster.ask(f"SELECT pg_logical_emit_message(true, 'x', repeat(repeat('x', 1024), {length // 1024}))")
cluster.kill(f"m{primary}/store", signal.SIGKILL)
cluster.start(primary, parts=["store"])
rows = wait(lambda: cluster.sql("SELECT count(*) FROM payment", connect_timeout=3), 90, 1)
verdict(
    rows != [(1000,)] or cluster.gave_up(),
    f"the statement gave {answer}; the cluster then counts {rows}; {cluster.gave_up()}",
)
