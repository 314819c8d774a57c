"""A MariaDB store is killed when an `ALTER TABLE` has renamed a table that has a foreign key, and before it has noted that.
Its rows are whole, and it gives them up. The control's table has no foreign key.
"""

import os

from lib import CONTROL, WORK, Cluster, command, failed, need, succeed, verdict, wait_for

KILLER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    if (strstr(to, "synod-schema-change") && !access("d/renamed.frm", F_OK))
        kill(getpid(), SIGKILL);
    return ((typeof(rename) *)dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""

succeed(command("cc", "-shared", "-fPIC", "-xc", "-o", "killer.so", "-", input=KILLER))
cluster = Cluster().create("--lease", "3s", members=1, env={**os.environ, "LD_PRELOAD": f"{WORK}/killer.so"})
key = "" if CONTROL else "REFERENCES parent (id)"
cluster.sql("CREATE TABLE parent (id INT PRIMARY KEY)", f"CREATE TABLE child (id INT PRIMARY KEY {key})")
need(failed(cluster.ask("ALTER TABLE child RENAME TO renamed")), "the store was not killed")
cluster.kill("m1/store")
cluster.start(1, parts=["store"])
wait_for("the member to serve", lambda: cluster.alarms() or cluster.role(1))
verdict(cluster.saying("the rows are damaged"), cluster.alarms())
