"""A restore to a time, after some members' clocks have been wrong by 25 s."""

import datetime

from lib import *

CLOCK = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static char flag[4200];
__attribute__((constructor)) static void begin(int count, char **words) {
    for (int at = 0; at < count; at++)
        if (strstr(words[at], "/synod.toml")) snprintf(flag, sizeof flag, "%s.wrong", words[at]);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && *flag && !access(flag, F_OK)) now->tv_sec += OFFSET;
    return result;
}
"""


def restore_to_a_time(shape, is_copied=False):
    """All clocks are `ahead` for a while, or one replica's of two members is `behind`, or those of three `standbys` are."""
    place, clock = f"{WORK}/place", preloading(CLOCK, OFFSET=25 if shape == "ahead" else -25)
    layout = ["--standbys", 3] if shape == "standbys" else []
    cluster = Cluster().create(
        "--lease", "3s", *layout, members=2 if shape == "behind" else 3, engine="rowstore", env=clock
    )
    cluster.follow(place)
    cluster.sql(*ACCOUNTS.split("; "))
    cluster.backup(place)
    wrong = [] if CONTROL else dict(ahead=cluster.members, behind=cluster.replicas(), standbys=(4, 5, 6))[shape]
    for member in wrong:
        write(cluster.config(member) + ".wrong", "")
    # The log nodes compare their clocks every ten seconds.
    time.sleep(12)
    cluster.sql("UPDATE account SET balance = 99 WHERE id = 3")
    for member in wrong if shape == "ahead" else ():
        os.remove(cluster.config(member) + ".wrong")
    print([it for it in cluster.synod("status").splitlines() if "clock" in it])
    time.sleep(3)
    cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
    time.sleep(5)
    noted = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(3)
    cluster.sql("DELETE FROM account")
    time.sleep(25)
    cluster.sql("INSERT INTO account VALUES (9, 9)")
    cluster.wait_for_the_archive()
    if is_copied:
        place = shutil.copytree(place, f"{WORK}/copy", copy_function=shutil.copy)
    restored = Cluster("restored", PORT + 50)
    status, said = restored.restore(place, "--time", noted)
    print(re.findall(r'"time": ?"([^"]*)', cluster.synod("tail", "--from", 1)), said, sep="\n")
    need(not (CONTROL and status), said)
    balance = None if status else restored.up().sql("SELECT balance FROM account WHERE id = 1")
    verdict(
        balance not in (None, ((70,),)),
        f"the restore to {noted}, 5 s after the balance became 70, exits with {status} and has {balance}",
    )
