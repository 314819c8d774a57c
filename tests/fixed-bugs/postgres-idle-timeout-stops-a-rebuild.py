"""With `idle_session_timeout`, a busy cluster cannot stream its rows to a member that has lost them.

It needs root, for the small disks, and 3 GB of memory. It takes minutes.

1. The options file has `idle_session_timeout`. It is short here, since a real stream takes hours and this one seconds.
2. The rows fill more than half of each disk, so a peer has no room for a copy, and must stream.
3. Clients write. A replica loses its rows, and is started again.

Expected: it is rebuilt (guarantee 21).
The bug: the server ends the session that keeps the stream's WAL, and every stream fails at its end.
With `control` the setting is left out.
"""

import re
import shutil
import threading
import time

from lib import CONTROL, preloading, verdict, wait
from pgkit import PgOnSmallDisks

# It stands for a larger database: pg_basebackup passes on about 30 MB a second.
SLOW_COPY = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>
ssize_t recv(int fd, void *to, size_t size, int flags) {
    ssize_t got = recvfrom(fd, to, size, flags, 0, 0);
    if (got > 0 && !strcmp(program_invocation_short_name, "pg_basebackup"))
        usleep(got / 30);
    return got;
}
"""
CONF = "max_wal_size = 32MB\nmin_wal_size = 32MB\n" + ("" if CONTROL else "idle_session_timeout = 3s")


def write_on():
    while True:
        cluster.ask("INSERT INTO busy VALUES (repeat('x', 2000000))", "TRUNCATE busy")
        time.sleep(0.4)


cluster = PgOnSmallDisks("900M").create(conf=CONF, env=preloading(SLOW_COPY))
cluster.roles()
for table in ("large", "busy"):
    cluster.sql(f"CREATE TABLE {table} (body text)", f"ALTER TABLE {table} ALTER body SET STORAGE EXTERNAL")
cluster.sql(*["INSERT INTO large VALUES (repeat('x', 10000000))"] * 40)
_, [lost, other] = cluster.roles()
cluster.catch_up(other)
threading.Thread(target=write_on, daemon=True).start()
cluster.kill(f"m{lost}/store")
time.sleep(1)
shutil.rmtree(f"{cluster.dir}/m{lost}/store", ignore_errors=True)
cluster.start(lost, parts=["store"])

failures = lambda: re.findall(r"requested WAL segment \w+ has already been removed", cluster.output(lost))
wait(lambda: cluster.role(lost) or len(failures()) >= 4, 150, 1)
verdict(
    not cluster.role(lost),
    f"member {lost} is {cluster.role(lost) or 'down'}; {len(failures())} streams have failed: {failures()[-1:]}",
)
