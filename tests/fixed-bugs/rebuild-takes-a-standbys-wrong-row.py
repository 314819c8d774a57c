"""A voter is rebuilt from a standby, which nobody compares, though a compared voter could send its rows.

Steps, on MariaDB: two full members, a log-only one and a standby. One row goes wrong on the standby, and more than one
`store.compare_interval` goes by. The replica then loses its store's folder, and is started again. Switch over to it, and pay 10.
Expected: the replica has the cluster's balance of 100, and then 90.
Happens: it serves the standby's 666, commits 656, and the sound member stops at that record.
With `control` the standby is down during the rebuild.
It is played on request.
"""

from lib import *

BALANCE = "SELECT balance FROM account WHERE id = 1"
cluster = Cluster().create(
    "--lease", "3s", "--log-only", 1, "--standbys", 1, members=2, store__compare_interval="20s", **SHORT_LOG
)
kinds = {it["id"]: it["kind"] for it in cluster.status()["members"]}
(standby,) = [it for it in kinds if kinds[it] == "standby"]
cluster.sql(ACCOUNTS)
cluster.plant(standby, "UPDATE account SET balance = 666 WHERE id = 1")
cluster.trim(5)
time.sleep(25)
print("before the rebuild:", cluster.status()["health"])
primary, (replica,) = cluster.roles()
if CONTROL:
    cluster.crash(standby)
cluster.lose_rows(replica)
cluster.start(replica, parts=["store"])
print(cluster.synod("member", "wait", replica, "--timeout", "50s").splitlines()[-1])
rebuilt = wait_for("the rebuild", lambda: cluster.sql(BALANCE, member=replica))
print(cluster.synod("switchover", "--to", replica))
paid = cluster.ask("UPDATE account SET balance = balance - 10 WHERE id = 1; " + BALANCE)
time.sleep(8)
print(cluster.synod("status"))
donor = re.findall(r"from member (\d)", cluster.output(replica))[-1:]
verdict(
    rebuilt != ((100,),),
    f"member {replica} was rebuilt from {donor} of {kinds}, and read {rebuilt}; as the primary, paying 10 gave {paid}",
)
