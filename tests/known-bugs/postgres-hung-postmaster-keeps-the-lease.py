"""The primary's postmaster hangs as it starts a session. Nobody can log in, and no failover comes.
In the control it is stopped by a signal.

It is played on request.
"""

import os
import signal

from lib import CONTROL, preloading, verdict, wait, write
from postgres import Postgres

HANG = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
pid_t fork(void) {
    while (!access("hang", F_OK))
        sleep(1);
    return ((typeof(fork) *)dlsym(RTLD_NEXT, "fork"))();
}
"""

cluster = Postgres().create("--lease", "2s", env=preloading(HANG))
first = cluster.primary()
if CONTROL:
    os.kill(cluster.postmaster(first), signal.SIGSTOP)
else:
    write(os.path.dirname(cluster.file(first, "postmaster.pid")) + "/hang", "")
has_served = wait(lambda: cluster.sql("SELECT 1"), 25)
verdict(not has_served, f"member {first} was the primary; {cluster.synod('status')}")
