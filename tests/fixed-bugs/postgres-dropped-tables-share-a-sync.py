"""A PostgreSQL replica syncs its folder of notes only a few times for a transaction that drops many tables, however that ends.

Expected: fewer syncs than tables, and at least one.
It is played on request.
"""

import os

from lib import WORK, preloading, read, verdict, write
from pgmember import Members

TABLES, SYNCS = 50, f"{WORK}/syncs"
COUNTING = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char name[32], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (readlink(name, path, 4094) > 0 && strstr(strcat(path, "\n"), "_synod_notes\n")) {
        int list = syscall(SYS_openat, AT_FDCWD, SYNCS, O_WRONLY | O_APPEND);
        syscall(SYS_write, list, path, strlen(path));
        syscall(SYS_close, list);
    }
    return syscall(SYS_fsync, fd);
}
"""
MAKE = [f"CREATE TABLE t{n} (id int PRIMARY KEY, note text)" for n in range(TABLES)]
DROP = [f"DROP TABLE t{n}" for n in range(TABLES)]
c = Members().create(conf="max_prepared_transactions = 2", env=preloading(COUNTING, SYNCS=f'"{SYNCS}"'))
_, (replica, *_) = c.roles()
counts = {}
for before, work, end in ((MAKE, DROP, "COMMIT"), ([], MAKE, "ROLLBACK")):
    for ending in ([end], ["PREPARE TRANSACTION 'x'", f"{end} PREPARED 'x'"]):
        write(SYNCS, "")
        os.chmod(SYNCS, 0o666)
        # The last commit flushes the record of an abort.
        c.sql(*before, "BEGIN", *work, *ending, f"CREATE SCHEMA after{len(counts)}")
        c.catch_up(replica)
        counts[ending[-1]] = read(SYNCS).count(f"{c.data(replica)}/")
verdict(not all(0 < count < TABLES for count in counts.values()), f"the replica's syncs: {counts}")
