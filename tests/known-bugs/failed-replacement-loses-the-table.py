"""A `CREATE OR REPLACE TABLE` passes its trial, and an I/O error keeps InnoDB from making the new table's file.
The control leaves the disk alone.
"""

import os

from lib import CONTROL, WORK, Cluster, command, failed, succeed, verdict, wait_for, write

BAD_DISK = r"""
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int open_unless_bad(const char *path, int flags, int mode) {
    if ((flags & O_CREAT) && strstr(path, "/payment.ibd") && !access(FLAG, F_OK))
        return errno = EIO, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int plain(const char *, int, int) __asm__("open") __attribute__((alias("open_unless_bad")));
int open64(const char *, int, int) __attribute__((alias("open_unless_bad")));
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
