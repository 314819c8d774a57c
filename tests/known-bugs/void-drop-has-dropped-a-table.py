"""After the manual's steps for "every copy was set aside", a `DROP` whose ID reads `void` has dropped a table.

A sole MariaDB member with a trimmed log is killed between the two tables of `DROP TABLE a, b`.

Expected: `void` means that no member has the change. Seen: `a` is gone and `b` is there. The control has no kill.
It is played on request.
"""

import signal

from lib import CONTROL, SHORT_LOG, Cluster, command, must, preloading, run, succeed, verdict, wait, wait_for

KILL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
int unlinkat(int folder, const char *path, int flags) {
    typeof(unlinkat) *next = dlsym(RTLD_NEXT, "unlinkat");
    int result = next(folder, path, flags);
    if (strstr(path, "a.frm") && !next(-100, "../../armed", 0))
        raise(SIGKILL);
    return result;
}
"""
STEPS = 'rm -r engine && mv "retired/$(ls retired | head -n 1)" engine && rm engine/synod-schema-change'
cluster = Cluster().create("--lease", "3s", members=1, env=preloading(KILL), **SHORT_LOG)
cluster.sql(
    "CREATE TABLE a (id INT PRIMARY KEY)",
    "INSERT a VALUES (1)",
    "CREATE TABLE b (id INT PRIMARY KEY) PARTITION BY HASH (id)",
)
cluster.trim()
if not CONTROL:
    cluster.arm(1)
session = cluster.connect()
[(txn,)] = must(session, "SELECT synod_txn_id()")
run(session, "DROP TABLE a, b")
if not CONTROL:
    cluster.kill("m1/store")
    cluster.start(1, parts=["store"])
if not wait(lambda: cluster.role(1), 30):
    cluster.kill("m1/store", signal.SIGTERM)
    succeed(command("sh", "-c", f"cd {cluster.dir}/m1/store && {STEPS}"))
    cluster.start(1, parts=["store"])
    cluster.roles()
[(outcome,)] = wait_for("the lookup", lambda: cluster.sql(f"SELECT synod_txn_status('{txn}')"))
left = [it for (it,) in cluster.sql("SHOW TABLES LIKE '_'")]
expected = {"void": ["a", "b"], "aborted": ["a", "b"], "committed": []}.get(outcome, left)
verdict(left != expected, f"the ID reads {outcome}, and of a and b there are {left}")
