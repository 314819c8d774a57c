"""A backup that the members found wrong passes `verify`, and `prune` calls it borne out, if what is wrong is no table.

Steps, on MariaDB: with the archiver running, a replica's stored procedure goes wrong. `backup create` copies it, finds the
difference, and marks the backup suspect. Run `verify`, `prune` and `restore`.
Expected: `verify` "exits with 1 if anything is wrong", `prune` keeps the log that has the right procedure, and a restore from a
suspect backup warns at least (operating/backups.md).
Happens: only tables are compared with the whole log, and its consent overrules the members.
With `control` it is a row that goes wrong.
"""

from lib import *

place = f"{WORK}/place"
cluster = Cluster().create("--lease", "3s")
archiver = cluster.follow(place)
cluster.sql(ACCOUNTS, "CREATE PROCEDURE fee() SELECT 1")
# The first pass of the comparison would find it too soon.
time.sleep(10)
wrong = "UPDATE account SET balance = 666" if CONTROL else "CREATE OR REPLACE PROCEDURE fee() SELECT 666"
cluster.plant(cluster.replicas()[0], wrong)
print(cluster.command("backup", "create", "--to", place)[1])
need("suspect" in synod("backup", "list", "--from", place)[1], "the backup is not suspect")
cluster.wait_for_the_archive()
archiver.terminate()
archiver.wait()
cluster.remove()

verified = synod("backup", "verify", "--from", place)
pruned = synod("backup", "prune", "--from", place, "--keep-for", "7d")
listed = synod("backup", "list", "--from", place)[1]
restored = Cluster("r", PORT + 50)
status, said = restored.restore(place, "--lease", "3s")
print(verified[1], pruned[1], listed, said, sep="\n")
fee = None if status else restored.up().sql("CALL fee()", user=None)
verdict(
    verified[0] == 0 or "borne out" in listed,
    f"verify exits with {verified[0]}, and prune with {pruned[0]}; borne out: {'borne out' in listed}; the restore exits with "
    f"{status}, warns: {'wrong rows' in said}, and its fee is {fee} where the cluster's is 1",
)
