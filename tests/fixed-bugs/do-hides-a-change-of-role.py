"""On MariaDB, a `DO` whose member changes its role says OK, though its function has failed.

Clients send `DO @x := balance()` and then `SELECT @x` to one member, while the operator switches over again and again.
In the case `paying` they send `DO pay(n)`, which inserts a row.

Expected: the balance or the row, or else an error or a closed connection.
What happens: at times OK, with NULL in @x. With `control` they use `SELECT ... INTO @x`. It depends on timing.

More cases: paying
"""

import collections
import itertools
import sys
import threading
import time

from lib import ACCOUNTS, CONTROL, Cluster, failed, run, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    ACCOUNTS,
    "CREATE FUNCTION balance() RETURNS INT READS SQL DATA BEGIN DECLARE y INT; SELECT balance INTO y FROM account WHERE id = 1; RETURN y; END",
    "CREATE FUNCTION pay(n INT) RETURNS INT MODIFIES SQL DATA BEGIN INSERT INTO account VALUES (n, 0); RETURN 1; END",
)
is_paying, member = "paying" in sys.argv, cluster.roles()[1][0]
end, seen, numbers, paid = time.monotonic() + 25, collections.Counter(), itertools.count(10), set()
request = ("SELECT {} INTO @x" if CONTROL else "DO @x := {}").format("pay({})" if is_paying else "balance()")


def client():
    session = None
    while time.monotonic() < end:
        session, n = session or wait(lambda: cluster.connect(member)), next(numbers)
        answer = run(session, request.format(n))
        if not failed(answer):
            paid.update([(n,)] * is_paying)
            answer = run(session, "SELECT @x")
        seen[answer if failed(answer) else "NULL" if answer == ((None,),) else "OK"] += 1
        session = None if answer in (2006, 2013) else session


clients = [threading.Thread(target=client) for _ in range(4)]
for it in clients:
    it.start()
while time.monotonic() < end:
    cluster.synod("switchover", *["--to", member] * (cluster.primary() != member)), time.sleep(0.3)
for it in clients:
    it.join()
lost = paid - set(wait_for("the rows", lambda: cluster.sql("SELECT id FROM account")))
verdict(
    seen["NULL"] or lost, f"the answers: {dict(seen)}" + f"; {len(lost)} payments got OK and are missing" * is_paying
)
