"""A PostgreSQL failover takes over 10 s if the primary is lost just as it has dropped many tables.

A replica syncs the folder of notes once for each file that it drops, one after the other, and cannot be promoted before the last.
Each sync of a store takes 5 ms here, unless `fast` is given. With `reads` nothing crashes, and the script times a replica's strong reads.
With `switchover` the operator moves the primary in place of the crash.

Expected: service stops for at most 10 s. The control drops one table.

It is played on request.

More cases: reads, switchover
"""

import itertools
import os
import sys
import threading
import time

from lib import CONTROL, WORK, need, preloading, read, verdict, wait, wait_for, write
from pgmember import Members

TABLES, READS = 1000, "reads" in sys.argv
SLOW_STORES = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(int fd) {
    char name[32], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (!access(FLAG, F_OK) && readlink(name, path, 4095) > 0 && strstr(path, "/store/")) usleep(5000);
    return fd;
}
int fsync(int fd) { return syscall(SYS_fsync, slowly(fd)); }
int fdatasync(int fd) { return syscall(SYS_fdatasync, slowly(fd)); }
"""
c = Members().create(conf="max_locks_per_transaction = 1024", env=preloading(SLOW_STORES, FLAG=f'"{WORK}/slow"'))
c.sql("CREATE SCHEMA old", "CREATE TABLE probe (n int)")
make = "EXECUTE format('CREATE TABLE old.t%s (id int PRIMARY KEY, note text)', n)"
for first in range(0, TABLES, 100):
    c.sql(f"DO $$BEGIN FOR n IN {first}..{first + 99} LOOP {make}; END LOOP; END$$")
c.checkpoint_all()
primary, replicas = c.roles()
need("preload.so" in read(f"/proc/{c.postmaster(primary)}/maps"), "the server has no slow disk")
indexes = c.sql("SELECT pg_relation_filepath(oid) FROM pg_class WHERE relname ~ '^t(0|999)_pkey'")
times = [time.monotonic()]


def probe():
    while True:
        answer = (
            c.strong("TABLE probe", replicas[0]) if READS else c.ask("INSERT INTO probe VALUES (1)", connect_timeout=2)
        )
        if answer == []:
            times.append(time.monotonic())
        time.sleep(0.05)


# The stores count the new files.
time.sleep(11)
if "fast" not in sys.argv:
    write(f"{WORK}/slow", "")
times[0] = time.monotonic()
threading.Thread(target=probe, daemon=True).start()
drop = threading.Thread(target=c.ask, args=["DROP TABLE old.t0" if CONTROL else "DROP SCHEMA old CASCADE"], daemon=True)
drop.start()
# The primary empties the files once the commit is chosen.
wait_for("the commit", lambda: any(not read(f"{c.data(primary)}/{path}") for (path,) in indexes))
if READS:
    drop.join()
elif "switchover" in sys.argv:
    c.make_primary(replicas[0])
else:
    c.crash(primary)
ended = time.monotonic()
wait(lambda: times[-1] > ended + 1, 90)
gap = max(after - before for before, after in itertools.pairwise([*times, time.monotonic()]))
saw = f"service stopped for {gap:.1f} s; the primary was {primary} and is {c.primary()}; the load is {os.getloadavg()[0]:.0f}"
verdict(gap > 10, saw)
