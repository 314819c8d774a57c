"""`backup verify` exits with 0 and says "Restorable" when its only backup is known to come from a wrong member.

Steps, on MariaDB: one replica's row goes wrong. `backup create` copies it, finds the difference, and fails. Run `verify`,
and `restore`.
Expected: `verify` "exits with 1 if anything is wrong" (backups.md).
Happens: it warns, calls the position restorable, and exits with 0. `restore` refuses that position.
With `control` no row is wrong.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
# The first pass of the comparison would find the row too soon.
time.sleep(10)
for member in cluster.members:
    cluster.catch_up(member)
if not CONTROL:
    cluster.plant(cluster.replicas()[0], "UPDATE account SET balance = 666 WHERE id = 2")
print(cluster.command("backup", "create", "--to", place), cluster.alarms())
standings = [
    it["standing"]
    for it in json.JSONDecoder().raw_decode(synod("backup", "list", "--from", place, "--json")[1])[0]["backups"]
]
need(standings == ["confirmed" if CONTROL else "suspect"], f"the backups are {standings}")
verified, claim = synod("backup", "verify", "--from", place)
restored = Cluster("restored", PORT + 50)
status, said = restored.restore(place)
print(claim, said, sep="\n")
rows = None if status else restored.up().sql("SELECT balance FROM account ORDER BY id")
verdict(
    verified == 0 and rows != ((100,),) * 3,
    f"verify of {standings} exits with {verified}: {claim.splitlines()[-1]} restore exits with {status}, and gives {rows}",
)
