"""`member remove` lets the only member with usable rows go, because rows that may never serve count as copies.

Steps, on three MariaDB members whose log has been trimmed. In the case `overruled`, the default, a payment is disputed and the
operator trusts the primary. In `stopped` nobody has ruled yet. In `doubted` both replicas' stores come back from copies that
were made while they ran. The primary's machine then goes down before anybody has its rows. Its disk is sound. Remove it.
Expected: the removal waits "until a majority of the remaining voters hold a copy of the data each", or the others serve.
Happens: it succeeds at once, and says to delete the folder "when you like". Nothing is served again.
With `control` the machine goes down only after the others have been rebuilt.

More cases: stopped, doubted
"""

from lib import *

CASE = next((it for it in ("stopped", "doubted") if it in sys.argv[3:]), "overruled")
BALANCE = "SELECT balance FROM account WHERE id = 1"
cluster = with_probe(**SHORT_LOG)
cluster.sql(ACCOUNTS)
cluster.trim(5)
cluster.rest()
primary, replicas = cluster.roles()
if CASE == "doubted":
    cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
    cluster.rest()
    for member in replicas:
        store = f"{cluster.dir}/m{member}/store"
        command("cp", "-r", store, store + ".copy")
        cluster.lose_rows(member)
        os.rename(store + ".copy", store)
    if not CONTROL:
        cluster.crash(primary)
    cluster.start(*replicas, parts=["store"])
else:
    cluster.plant(primary, "UPDATE account SET balance = 101 WHERE id = 1")
    # The crash must not take the planted row, and InnoDB writes its log only once a second.
    lsn = lambda name: int(cluster.sql(f"SHOW STATUS LIKE 'Innodb_lsn_{name}'", member=primary)[0][1])
    planted = lsn("current")
    wait_for("that row to be durable", lambda: lsn("flushed") >= planted)
    position = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")
    wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])
    if CASE == "overruled" or CONTROL:
        wait_for("the ruling", lambda: cluster.must("dispute", "trust", position, "--member", primary, "--yes"))
if CONTROL:
    need(cluster.settle(90), "the replicas are not rebuilt")
cluster.crash(primary)
time.sleep(10)
print(cluster.synod("status"))

status, said = cluster.command("member", "remove", primary, "--wait", "15s")
print(said)
if status:
    cluster.start(primary)
is_served = wait(lambda: cluster.ask(BALANCE, timeout=3) == ((70,),), 45)
print(after := cluster.synod("status"), cluster.output(replicas[0])[-700:], sep="\n")
verdict(
    not is_served,
    f"remove (status {status}): {said.splitlines()[-1]} The payment is served: {bool(is_served)}. {after.splitlines()[0]}",
)
