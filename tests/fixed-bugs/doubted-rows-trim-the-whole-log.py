"""A whole log, the only sure source of the commits, is trimmed on the word of rows that their own stores will not serve.

Steps, on MariaDB: member 3 has been down from the start, so the log is whole. The other two stores come back from copies that
were made while they ran. They wait for member 3, so remove it, as operating/mariadb.md says in "Copied files".
Expected: "a running store's [copy] gives way to a log that is still whole", so all payments are served.
Happens: the log is trimmed up to the copies, which are then neither served nor sent.
With `control` the stores come back with no rows at all. It depends on timing, so it tries six clusters.
"""

from lib import *


def attempt(cluster):
    cluster.create("--lease", "3s", **dict(SHORT_LOG, log__retention_budget="1GiB"))
    cluster.crash(3)
    need(
        cluster.seconds_until(0, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, body TEXT)", 40) is not None,
        "no writes",
    )
    cluster.sql(*[f"INSERT INTO t VALUES ({it}, '{os.urandom(4000).hex()}')" for it in range(300)])
    time.sleep(5)
    is_trimmed = lambda: "is trimmed" in cluster.synod("tail", "--from", 1)[-1000:]
    stores = {member: f"{cluster.dir}/m{member}/store" for member in (1, 2)}
    for store in stores.values():
        command("cp", "-r", store, store + ".copy")
    for member, store in stores.items():
        cluster.lose_rows(member)
        if not CONTROL:
            os.rename(store + ".copy", store)
    cluster.start(1, 2, parts=["store"])
    time.sleep(6)
    need(not is_trimmed(), "the log is not whole")

    status, _ = cluster.command("member", "remove", 3, "--wait", "20s")
    is_served = wait(lambda: cluster.ask("SELECT COUNT(*) FROM t", timeout=3) == ((300,),), 30)
    if status or not is_served:
        said = cluster.output(1).splitlines()[-1][:160]
        verdict(
            True,
            f"remove exits with {status}; the payments are served: {is_served}; the log is trimmed: {is_trimmed()}; {said}",
        )
    cluster.remove()


for number in range(6):
    attempt(Cluster(f"c{number}"))
    print(f"cluster {number + 1} served its payments", flush=True)
verdict(False, "every cluster made its rows anew from the log")
