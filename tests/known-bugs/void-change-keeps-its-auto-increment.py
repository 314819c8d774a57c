"""A MariaDB primary dies at the end of `ALTER TABLE ... AUTO_INCREMENT = 5000`. The change reads `void`, but that member keeps the counter.

Its disk stalls for 5 s early on, since no successor finishes a change that has taken so long. In the control the primary dies at the start.
It is played on request.
"""

from lib import CONTROL, need, preloading, verdict, wait_for, with_probe

DIES = r"""
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    static int has_begun;
    char name[32], path[4096] = "";
    int result = syscall(SYS_fdatasync, fd);
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (access("../../armed", F_OK) || readlink(name, path, 4095) < 0) return result;
    if (!has_begun && strstr(path, "#sql-alter")) sleep(5), has_begun = 1;
    if (has_begun && strstr(path, FATAL) && !unlink("../../armed")) raise(SIGKILL);
    return result;
}
"""
cluster = with_probe(env=preloading(DIES, FATAL='"#sql-alter"' if CONTROL else '"ib_logfile0"'))
cluster.sql("CREATE TABLE invoice (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO invoice VALUES (1), (2)")
cluster.rest()
cluster.arm(member := cluster.primary())
((txn,),), _ = cluster.script("SELECT synod_txn_id()", "ALTER TABLE invoice AUTO_INCREMENT = 5000")
need(not cluster.is_armed(member), "the primary has not died")
wait_for("a successor", cluster.takes_writes)
need(cluster.revive(), "the member has not come back")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
cluster.make_primary(member)
[(number,)] = wait_for("an insert", lambda: cluster.sql("INSERT INTO invoice () VALUES () RETURNING id"))
verdict(status == "void" and number >= 5000, f"the change reads {status}, and the next row has number {number}")
