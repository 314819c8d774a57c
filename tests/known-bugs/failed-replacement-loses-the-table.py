"""A `CREATE OR REPLACE TABLE` passes its trial, and an I/O error fails the sync of the new table's definition.
The control leaves the disk alone.
"""

import os

from lib import CONTROL, WORK, Cluster, command, failed, succeed, verdict, wait_for, write

BAD_DISK = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_unless_bad(long call, int fd) {
    char name[32], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (readlink(name, path, 4095) > 0 && strstr(path, "/payment.frm") && !access(FLAG, F_OK))
        return errno = EIO, -1;
    return syscall(call, fd);
}
int fsync(int fd) { return sync_unless_bad(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_unless_bad(SYS_fdatasync, fd); }
"""

succeed(command("cc", "-shared", "-fPIC", f'-DFLAG="{WORK}/bad"', "-xc", "-o", "bad.so", "-", input=BAD_DISK))
cluster = Cluster().create(members=1, env={**os.environ, "LD_PRELOAD": f"{WORK}/bad.so"})
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "INSERT payment VALUES (1)")
if not CONTROL:
    write(f"{WORK}/bad", "")
answer = cluster.ask("CREATE OR REPLACE TABLE payment (id INT PRIMARY KEY, n INT)")
wait_for("the member to serve", lambda: cluster.sql("SELECT 1"))
rows = cluster.ask("SELECT id FROM payment")
verdict(failed(answer) and rows != ((1,),), f"the replacement gave {answer}, and a read of the table {rows}")
