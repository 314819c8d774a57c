"""On the row store, the void of an early part of a large transaction names an ID that no client has, and stops the stores again.

Steps: the replicas' stores are down. Commit a transaction of several parts, and void the first with `--with-dependents`, as the
runbook says for stores that crash at a record. Start those stores.
Expected: the command refuses, or it names the client's ID and the members serve.
Happens: it names another ID, the client's still reads `committed`, and the stores stop at the next part as "malformed".
With `control` the last part is voided.
It is played on request.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
first = cluster.commit("CREATE TABLE big (id INT PRIMARY KEY, body VARCHAR(8000))") + 1
_, replicas = cluster.roles()
for member in replicas:
    cluster.kill(f"m{member}/store")
with cluster.connect() as session:
    ((txn,),) = must(session, "BEGIN", "SELECT synod_txn_id()")
    inserts = [f"INSERT INTO big VALUES ({it}, '{'x' * 8000}')" for it in range(150)]
    ((last,),) = must(session, *inserts, "COMMIT", "SELECT synod_last_commit()")
need(last > first, "the transaction has one part")
status, said = cluster.command(
    "dispute", "void", last if CONTROL else first, "--without-dispute", "--with-dependents", "--yes"
)
cluster.start(*replicas, parts=["store"])
all_read = lambda: all(cluster.sql("SELECT COUNT(*) FROM big", member=it, timeout=3) for it in cluster.members)
wait_for("the stores to serve or stop", lambda: cluster.status()["disputes"] or all_read())
named, disputes = re.findall(r"Transaction (\S+) at position \d+ is void", said), cluster.status()["disputes"]
verdict(
    disputes or (not status and txn not in named),
    f"the command names {named}; the client's {txn} reads {cluster.synod('txn', txn)}; disputes: {disputes}",
)
