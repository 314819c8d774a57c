"""A file backup of a running PostgreSQL store is never served, whichever part it has read first, and however it is put back.

Expected: the member is rebuilt and has the payment. The control reads all parts after the payment.
With `moved`, all stores are stopped and copied, and must serve without an operator.
With `torn`, all are restored from running copies, and must serve nothing until an operator vouches for one.

More cases: moved, torn
"""

import os
import shutil
import signal
import sys

from lib import CONTROL, WORK, command, need, read, succeed, verdict, wait, wait_for
from pgkit import Pg
from pgscene import restart_point_everywhere, strong_read

BALANCE = "SELECT balance FROM account"
TABLES, NOTES = "./engine/data/base", "./engine/data/pgsql_tmp_synod_notes"
cluster = Pg().create(store__compare_interval="0s")
cluster.sql("CREATE TABLE account AS SELECT 100 balance")
store = lambda member: f"{cluster.dir}/m{member}/store"


def back_up(member, name, *what):
    # The status 1 says that a file has changed while it was read.
    words = ("tar", "--ignore-failed-read", "-C", store(member), "-cf", f"{WORK}/{name}.tar", *what)
    need(command(*words)[0] in (0, 1), "tar has failed")


def put_back(member, name, *options):
    os.makedirs(store(member), 0o700, exist_ok=True)
    succeed(command("tar", "-C", store(member), "-xpf", f"{WORK}/{name}.tar", *options))


def outlive_the_backup(member):
    pulse = f"{store(member)}/engine/synod-origin-pulse"
    last = read(pulse)
    wait(lambda: not last or read(pulse) != last)


if "moved" in sys.argv:
    for member in cluster.members:
        cluster.kill(f"m{member}/store", signal.SIGTERM)
        succeed(command("sh", "-ec", 'mv "$0" "$0.old"; cp -a "$0.old" "$0"; rm -r "$0.old"', store(member)))
    cluster.start(*cluster.members, parts=["store"])
    found = [strong_read(cluster, member, BALANCE, 90) for member in cluster.members]
    verdict(found != [[(100,)]] * 3, f"the moved members read {found}")

if "torn" in sys.argv:
    restart_point_everywhere(cluster)
    for member in cluster.members:
        back_up(member, member, ".")
    for member in cluster.members:
        cluster.lose_rows(member)
        put_back(member, member)
    cluster.start(*cluster.members, parts=["store"])
    if not wait(lambda: len(cluster.saying("To vouch for these rows")) == 3, 60) or strong_read(cluster, 1, BALANCE, 0):
        verdict(True, "copies of running stores are used unasked")
    os.remove(f"{store(1)}/engine/synod-origin-doubted")
    found = [strong_read(cluster, member, BALANCE, 90) for member in cluster.members]
    verdict(found != [[(100,)]] * 3, f"once the operator had vouched for one, the members read {found}")

# What is read before the payment, whether the rest is read only after a stop, and whether the old files are overwritten.
for first, spans_a_stop, is_in_place in [
    ([TABLES, NOTES], False, False),
    ([TABLES, NOTES], False, True),
    ([TABLES, NOTES], True, False),
    ([TABLES, NOTES], True, True),
    ([TABLES], True, True),
    (["./engine/data/pg_xact", NOTES], False, True),
]:
    cluster.make_primary(1)
    restart_point_everywhere(cluster)
    back_up(3, "first", *first)
    paid = cluster.sql("UPDATE account SET balance = balance - 1 RETURNING balance")
    restart_point_everywhere(cluster)
    if CONTROL:
        back_up(3, "first", *first)
    if spans_a_stop:
        cluster.kill("m3/store", signal.SIGTERM)
    back_up(3, "rest", *(f"--exclude={it}" for it in first), ".")
    if not spans_a_stop:
        outlive_the_backup(3)
        cluster.kill("m3/store")
        wait_for("the server to exit", lambda: not os.path.exists(f"{store(3)}/engine/data/postmaster.pid"))
    if not is_in_place:
        shutil.rmtree(store(3))
    for name in ("rest", "first"):
        put_back(3, name, "--overwrite")
    cluster.start(3, parts=["store"])
    if (found := strong_read(cluster, 3, BALANCE, 90)) != paid:
        verdict(True, f"{paid} was acknowledged, and the member reads {found}: {first, spans_a_stop, is_in_place}")
verdict(False, f"each copy was replaced: {cluster.output(3).count('rebuilt from a checkpoint')} rebuilds")
