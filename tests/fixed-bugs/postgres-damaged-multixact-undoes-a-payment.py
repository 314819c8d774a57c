"""A payment updates an account while another transaction inserts a child of it, so the foreign key's lock makes a multixact. After a checkpoint,
one replica's disk zeroes the first sector of `pg_multixact/members` while its store is down. No member may then show a wrong balance.

The control leaves the file alone.
"""

import time

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create()
cluster.sql(
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "CREATE TABLE entry (account int REFERENCES account)",
    "INSERT INTO account VALUES (1, 100)",
)
primary, (victim, _) = cluster.roles()
with cluster.connect() as other:
    other.execute("BEGIN; INSERT INTO entry VALUES (1)")
    cluster.sql("UPDATE account SET balance = balance - 70 WHERE id = 1")
    other.execute("COMMIT")
cluster.checkpoint_all()
time.sleep(3)  # The census has taken in that checkpoint.

cluster.kill(f"m{victim}/store", 15)
if not CONTROL:
    with open(cluster.data(victim) + "/pg_multixact/members/0000", "r+b") as file:
        file.write(bytes(512))
cluster.start(victim, parts=["store"])
cluster.roles()
ROWS = "SELECT id, balance FROM account"
as_replica = cluster.strong(ROWS, victim)
cluster.make_primary(victim)
cluster.roles()
second = cluster.ask("UPDATE account SET balance = balance - 80 WHERE id = 1 AND balance >= 80 RETURNING balance")
seen = {it: cluster.strong(ROWS, it) for it in cluster.members}
verify = cluster.command("verify")[0]
verdict(
    any(isinstance(it, list) and it != [(1, 30)] for it in [as_replica, *seen.values()]),
    f"the account has 30; member {victim} showed {as_replica} as a replica; as the primary it answered a guarded withdrawal of 80 with "
    f"{second}; the members now have {seen}; verify exits with {verify}; rebuilt: {cluster.gave_up()}",
)
