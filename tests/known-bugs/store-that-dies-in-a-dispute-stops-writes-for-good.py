"""Two full MariaDB members and a log-only one. The replica has a wrong row, and fails on a run of records. Its machine dies before it has
narrowed that down to one. The operator trusts the primary, as the runbook says, or else replaces the member, as status says. Writes must
then resume. The log has been trimmed, as every real one has.

The control lets the replica narrow it down before it dies.
It is played on request.
"""

from lib import *
from logkit import Rows

cluster = Rows()
short_log = [f"--set={key.replace('__', '.')}={value}" for key, value in SHORT_LOG.items()]
cluster.must(
    "up",
    *short_log,
    "--port",
    PORT,
    "--engine",
    "mariadb",
    "--members",
    2,
    "--log-only",
    1,
    "--database",
    "d",
    "--lease",
    "3s",
    *cluster.LOGIN,
)
cluster.members, cluster.procs = (1, 2), {}
cluster.sql(ACCOUNTS, "CREATE TABLE probe (id BIGINT PRIMARY KEY)")
cluster.trim()
primary, [replica] = cluster.roles()
cluster.plant(replica, "UPDATE account SET balance = 5 WHERE id = 3")
with cluster.lagging([replica]):
    wrong = [cluster.commit(f"UPDATE account SET balance = balance + 1 WHERE id = {it}") for it in (1, 2, 3, 1)][2]
wait_for("the dispute", lambda: "no writes are taken" in cluster.output(primary))
if CONTROL:
    wait_for("the replica to stop", lambda: cluster.stopped_at(replica, wrong))
    time.sleep(2)
cluster.halt(replica)
need(CONTROL or not cluster.stopped_at(replica, wrong), "it has narrowed it down already")
for position in range(wrong - 2, wrong + 2):
    print(
        position,
        cluster.command("dispute", "trust", position, "--member", primary, "--yes", timeout=15)[1].splitlines()[-1],
    )
gap = cluster.seconds_until_a_write(20)
if gap is None:
    print(cluster.command("member", "remove", replica, timeout=15))
    print(cluster.command("member", "replace", replica, timeout=45))  # Status advises this.
    print(re.findall("no checkpoint from member.*", cluster.output(4))[-2:])
    gap = cluster.seconds_until_a_write(5)
verdict(
    gap is None,
    "writes go on"
    if gap is not None
    else f"no ruling and no replacement helps: {re.findall('No writes.*', cluster.synod('status'))}",
)
