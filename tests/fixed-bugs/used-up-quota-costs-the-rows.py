"""PostgreSQL members whose quota is used up take that for damage, and give their rows up.

1. The log has been trimmed, as every real cluster's is in the end. A staging table is filled and truncated.
   Clients insert rows.
2. For 20 s, a write that would grow a table's file fails with EDQUOT on all members, as under a quota or in a full ZFS
   dataset. Meanwhile the primary's store is restarted in good order.
3. The quota is raised.

Expected: writes are refused, and resume once there is room, as they do with ENOSPC (`control`).
What happens: the server reports EDQUOT as XX000, and during replay the store takes that for damage. Both replicas set
their rows aside at once, so that one copy is left.
"""

import os
import signal
import threading
import time

from lib import CONTROL, SHORT_LOG, WORK, need, one_line, preloading, verdict, wait, write
from stresskit import Rig, within

QUOTA = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int fd, const void *from, size_t size, off_t at) {
    char name[32], path[4096] = "";
    struct stat file;
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (!access(FLAG, F_OK) && readlink(name, path, 4095) > 0 && strstr(path, "/base/") && !fstat(fd, &file) && at + size > file.st_size)
        return errno = ERROR, -1;
    return syscall(SYS_pwrite64, fd, from, size, at);
}
ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) { return pwrite(fd, from, size, at); }
"""
env = preloading(QUOTA, FLAG=f'"{WORK}/used-up"', ERROR="ENOSPC" if CONTROL else "EDQUOT")
rig = Rig("postgres", size=None, env=env, **SHORT_LOG)
rig.sql("CREATE TABLE payment (id serial PRIMARY KEY, memo text)")
pay = "INSERT INTO payment (memo) SELECT repeat(md5(n::text), 10) FROM generate_series(1, 300) n"
is_trimmed = lambda n: "is trimmed" in rig.c.synod("tail", "--from", 1, "--member", n)
need(wait(lambda: rig.sql(pay, pay, pay) or all(map(is_trimmed, (1, 2, 3))), 60, 1), "the log was not trimmed")
rig.sql("CREATE TABLE staging AS SELECT generate_series(1, 20000)", "TRUNCATE staging")
primary, paid, is_on = rig.well(), [rig.sql("SELECT count(*) FROM payment")[0][0]], True


def client():
    while is_on:
        paid.append(300 if rig.ask(pay) == () else 0)


for _ in range(4):
    threading.Thread(target=client, daemon=True).start()
time.sleep(1)
replicas = [n for n in (1, 2, 3) if n != primary]
for n in replicas:  # They are a moment behind.
    rig.send(n, signal.SIGSTOP, "store")
time.sleep(0.3)
write(f"{WORK}/used-up", "")
for n in replicas:
    rig.send(n, signal.SIGCONT, "store")
time.sleep(8)
rig.processes[primary, "store"].terminate()
time.sleep(12)
is_on = False
os.remove(f"{WORK}/used-up")
is_well = rig.well(45)
gave_up = [n for n in (1, 2, 3) if "the rows are damaged" in rig.said(n)]
why = next(line for line in rig.said(gave_up[0]).splitlines() if "the rows are damaged" in line) if gave_up else ""
rows = within(12, lambda: rig.ask("SELECT count(*) FROM payment"))
verdict(
    gave_up or not is_well,
    f"members {gave_up} gave up their rows; well: {bool(is_well)}; {sum(paid)} rows were confirmed, and a count gives {one_line(rows, 90)}; {why}",
)
