"""The readers' port never closes a session whose replica is cut off from its peers, so a pool's reads fail for ever.

More cases: mariadb
A client reads without a pause over one connection. Its replica loses its links to the other members, who go on.

Expected: the router closes the session after 5 s and two lease periods, and the client goes to the healthy replica.
The bug: each read gets 1205, which the router takes for an answer. Pings succeed, so no pool drops the connection.
The control pauses the replica's store instead.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="mariadb" if "mariadb" in sys.argv else "rowstore", relays=True)
_, replicas = cluster.roles()
cluster.sql(ACCOUNTS)
wait_for("a replica", lambda: cluster.role(10) == "replica")
session = cluster.connect(10, timeout=45)
[(number,)] = must(session, "SELECT CONNECTION_ID()")
[member] = [it for it in replicas if number in [row[0] for row in cluster.sql("SHOW PROCESSLIST", member=it)]]
if CONTROL:
    cluster.send(f"m{member}/store", signal.SIGSTOP)
for link in [] if CONTROL else cluster.links_of(member):
    link.cut()
began, answers = time.monotonic(), []
while session.open and time.monotonic() < began + 35:
    answers.append(run(session, "SELECT COUNT(*) FROM account"))
need(cluster.ask("SELECT COUNT(*) FROM account", 10) == ((3,),), "a new session cannot read either")
if session.open:
    session.ping(reconnect=False)
verdict(session.open, f"in {time.monotonic() - began:.0f} s its reads got {answers[-9:]}")
