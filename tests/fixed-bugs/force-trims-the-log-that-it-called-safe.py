"""A force says that all commits are safe in the log, and the log node then trims them on the word of the rows that it gave up.

Steps: two full members and a log-only one. Member 2 has been down from the start, so the log is whole. Members 2 and 3 are
lost, and member 1's `log/` comes back from a copy that lacks the last five commits, which its store has. Force with
`--give-up-rows`, to lose those five.
Expected: "Safe: every commit up to position N" holds, and the rows are made anew from the log (guarantee 32; force.md).
Happens: the log's files are deleted just as the store sets its rows aside. It can never be rebuilt, and serves nothing.
With `control` the store's folder is removed before the force. It depends on timing, so it tries twelve clusters.
"""

from logkit import *


def pay(cluster, count):
    cluster.sql(*[f"INSERT INTO t VALUES ({time.time_ns()}, '{os.urandom(30000).hex()}')" for _ in range(count)])
    time.sleep(2)


def attempt(cluster):
    cluster.make("--log-only", 1, members=2, **dict(SHORT_LOG, log__retention_budget="1GiB", log__segment_size="1MiB"))
    cluster.take_over().halt(2)
    need(cluster.seconds_until_a_write(30) is not None, "no writes without member 2")
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT)")
    pay(cluster, 1000)
    cluster.halt(1, parts=["log"])
    old = shutil.copytree(f"{cluster.dir}/m1/log", f"{cluster.dir}/old-log")
    cluster.boot(1)
    need(cluster.seconds_until_a_write(30) is not None, "no writes after a restart")
    pay(cluster, 5)
    cluster.unplug(1, 2, 3)
    cluster.wipe(1, *(["log", "store"] if CONTROL else ["log"]))
    os.rename(old, f"{cluster.dir}/m1/log")
    cluster.boot(1)
    wait_for("member 1", lambda: None not in map(cluster.status()["members"][0].get, ("chosen", "applied")))
    said = cluster.must("member", "force", "--fenced", "2,3", "--yes", "--give-up-rows")
    if not wait(lambda: cluster.ask("SELECT COUNT(*) FROM t", 1) == ((1000,),), 30):
        trimmed = cluster.synod("tail", "--from", 1).splitlines()[-1][:100]
        verdict(
            True,
            f"{re.search('Safe:.*', said)[0]} But no rows are served; {trimmed}; {cluster.output(1).splitlines()[-1]}",
        )
    cluster.remove()


for number in range(12):
    attempt(Rows(f"c{number}"))
    print(f"cluster {number + 1} kept its commits", flush=True)
verdict(False, "every cluster served the commits that were called safe")
