"""A strong read on a MariaDB replica runs a procedure's former body, if the CALL is not the first statement of its request.

A session on a replica has called `price`. While the replica lags for a second, the procedure is replaced and a row is changed, and both
are acknowledged. The session then sends `DROP TEMPORARY TABLE IF EXISTS scratch; CALL price()`.

Expected: 207, or an error. What happens: 203, from the old body and the new row, which never stood together.
With `control` the two statements are two requests. In the case `like`, `CREATE TEMPORARY TABLE ... LIKE` denies an acknowledged table;
its control reads a row first.

More cases: like
"""

import signal
import sys
import threading

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict

PRICE = "CREATE OR REPLACE PROCEDURE price() BEGIN DECLARE b INT; SELECT balance INTO b FROM account WHERE id = 1; SELECT b + {}; END"
cluster = Cluster().create("--lease", "6s")
cluster.sql(ACCOUNTS, PRICE.format(3))
primary, (replica, _) = cluster.roles()
session = cluster.connect(replica)
must(session, "CALL price()")
cluster.send(f"m{replica}/log", signal.SIGSTOP)
cluster.sql(
    PRICE.format(7), "UPDATE account SET balance = 200", "CREATE TABLE fresh (id INT PRIMARY KEY)", member=primary
)
threading.Timer(1, cluster.send, (f"m{replica}/log", signal.SIGCONT)).start()
if "like" in sys.argv:
    requests = ["SELECT * FROM account"] * CONTROL + ["CREATE TEMPORARY TABLE scratch LIKE fresh"]
else:
    requests = ["DROP TEMPORARY TABLE IF EXISTS scratch", "CALL price()"]
    requests = requests if CONTROL else ["; ".join(requests)]
answer = [run(session, it) for it in requests][-1]
verdict(answer == 1146 or not failed(answer) and answer not in ((), ((207,),)), f"`{requests[-1]}` gave {answer}")
