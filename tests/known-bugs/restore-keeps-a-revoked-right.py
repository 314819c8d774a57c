"""A configured user is added after the backup. Statements that name it end otherwise in a replay. Another account then
keeps a right that was revoked, and the old cluster's user comes back with a password, though `[[users]]` are meant to
be new. A refused restore does not count as gone.
"""

from lib import CONTROL, PORT, Cluster, need, run, succeed, synod, verdict, wait

cluster = Cluster().create(members=1)


def add_users():
    with open(f"{cluster.dir}/m1/synod.toml", "a") as file:
        file.writelines(
            f'\n[[users]]\nname = "{name}"\npassword_hash = "{succeed(synod("hash-password", input="x"))}"\naccess = "read-only"\n'
            for name in ("late", "later")
        )
    cluster.must("down")
    cluster.up()


cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
cluster.sql(
    "CREATE USER clerk IDENTIFIED BY 'c'",
    "GRANT SELECT ON d.* TO clerk",
    "GRANT DELETE ON d.t TO clerk",
    member=1,
    user=None,
)
CONTROL and add_users()
cluster.follow("place")
cluster.backup("place")
CONTROL or add_users()
cluster.sql(
    "GRANT DELETE ON d.t TO late",
    "REVOKE DELETE ON d.t FROM late, clerk",
    "GRANT INSERT ON d.t TO later IDENTIFIED BY 'y'",
    member=1,
    user=None,
)
head = cluster.head()
need(wait(lambda: cluster.status()["archives"][0]["archived"] >= head), "the archive lags")

restored = Cluster("restored", PORT + 50)
status, said = restored.restore("place")
if status != 0:
    verdict(True, f"the restore failed: {said[-300:]}")
deletes = [run(it.connect(user="clerk", password="c"), "DELETE FROM t") or "OK" for it in (cluster, restored.up())]
accounts = [
    name for (name,) in restored.sql("SELECT user FROM mysql.global_priv WHERE user LIKE 'late%'", member=1, user=None)
]
verdict(
    deletes[0] != deletes[1] or accounts,
    (
        f"the clerk's DELETE gives {deletes[0]} in the cluster and {deletes[1]} in the restore, "
        f"which has the old users {accounts}, and gave {said.count('WARN')} warnings"
    ),
)
