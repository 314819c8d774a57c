"""A failure that strikes all members alike costs no rows, and they serve again once it is over.

In the first case, replay meets one error of the system after another. With `setting`, a mistake in the options file stops each
recovery. With `alarm`, every member finds a file missing and sets its rows aside. The file comes back, and the operator vouches
for one member's rows as the manual says.

More cases: setting, alarm
"""

import errno
import os
import sys

from lib import WORK, preloading, verdict, wait
from pgkit import Pg

FAILING_REPLAY = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int fd, const void *from, size_t size, off_t at) {
    char number[16] = "";
    if (strstr(program_invocation_name, "startup") && readlink(LINK, number, 15) > 0)
        return errno = atoi(number), -1;
    return syscall(SYS_pwrite64, fd, from, size, at);
}
"""


def expect(what, condition):
    if not wait(condition, 60):
        verdict(True, f"waited in vain for {what}; {cluster.gave_up()}")


def errors():
    _, replicas = cluster.roles()
    for number in (errno.EFBIG, errno.ENOMEM, errno.EMFILE, errno.ESTALE, errno.EACCES, errno.EDQUOT):
        os.symlink(str(number), f"{WORK}/next")
        os.replace(f"{WORK}/next", f"{WORK}/errno")
        if number == errno.EFBIG:
            cluster.sql("CREATE TABLE more AS TABLE payment")
        expect(os.strerror(number), lambda number=number: cluster.saying(os.strerror(number)) == replicas)
    os.remove(f"{WORK}/errno")


def setting():
    for member in cluster.members:
        cluster.admin(*[f"SELECT pg_create_physical_replication_slot('{it}')" for it in "abcdef"], member=member)
    cluster.must("down")
    cluster.settings("max_replication_slots = 1")
    cluster.start(*cluster.members)
    failures = lambda member: cluster.output(member).count("HINT:  Increase")
    expect("six tries of each", lambda: cluster.gave_up() or min(map(failures, cluster.members)) >= 6)
    cluster.settings("")


def alarm():
    [(file,)] = cluster.sql("SELECT pg_relation_filepath('payment')")
    cluster.checkpoint_all()
    cluster.must("down")
    for member in cluster.members:
        os.rename(f"{cluster.data(member)}/{file}", f"{WORK}/file{member}")
    cluster.start(*cluster.members)
    expect("all to ask the operator", lambda: len(cluster.saying("rename .*retired/damaged to `spare`")) == 3)
    retired = f"{cluster.dir}/m2/store/retired"
    os.rename(f"{WORK}/file2", f"{retired}/damaged/data/{file}")
    os.rename(f"{retired}/damaged", f"{retired}/spare")


steps = next((it for it in (setting, alarm) if it.__name__ in sys.argv[3:]), errors)
cluster = Pg().create(env=preloading(FAILING_REPLAY, LINK=f'"{WORK}/errno"'))
cluster.sql("CREATE TABLE payment AS SELECT generate_series(1, 1000) id", "VACUUM FREEZE payment")
cluster.roles()
steps()
count = lambda member: cluster.strong("SELECT count(*) FROM payment", member, connect_timeout=3)
expect("all to have the rows", lambda: all(count(it) == [(1000,)] for it in cluster.members))
verdict(steps != alarm and cluster.gave_up(), f"all have the rows; {cluster.gave_up()}")
