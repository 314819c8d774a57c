"""At the readers' port, a session is never closed if its replica freezes after the first bytes of an answer.

A report reads 60 MB from the row store. Its replica's store is paused once the first row has come.

Expected: the router closes the session after 5 s and two lease periods.
The bug: it is still waiting after 45 s.
In the control the store is paused just before the request.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
_, replicas = cluster.roles()
cluster.sql("CREATE TABLE note (id INT PRIMARY KEY, body LONGTEXT)")
cluster.sql(*[f"INSERT INTO note VALUES ({key}, '{'x' * 200_000}')" for key in range(300)])
wait_for("a replica", lambda: cluster.role(10) == "replica")
session = cluster.connect(10, timeout=45)
[(number,)] = must(session, "SELECT CONNECTION_ID()")
[member] = [it for it in replicas if number in [row[0] for row in cluster.sql("SHOW PROCESSLIST", member=it)]]
cursor, began = session.cursor(pymysql.cursors.SSCursor), time.monotonic()
with contextlib.suppress(pymysql.OperationalError):
    if CONTROL:
        cluster.send(f"m{member}/store", signal.SIGSTOP)
        time.sleep(0.2)
    cursor.execute("SELECT * FROM note")
    cluster.send(f"m{member}/store", signal.SIGSTOP)
    need(not cursor.fetchall(), "the whole answer has come")
# The driver would otherwise try to read the rest as it exits.
cursor.connection = None
if session._result:
    session._result.unbuffered_active = False
waited = time.monotonic() - began
verdict(waited > 40, f"the client has waited for {waited:.0f} s")
