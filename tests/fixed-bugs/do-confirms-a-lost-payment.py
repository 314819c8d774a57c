"""On MariaDB, `DO pay(n)` says OK, and its payment is on no member.

`pay` is a stored function that updates two accounts and inserts a row. Clients send it with autocommit on.
In the case `deadline` they have a max_statement_time of about a millisecond. In the case `deadlock` they pay in both directions.

Expected: an error, or the row: OK means "a majority has it on disk".
What happens: a deadlock's victim gets OK, as on a stock server (case `stock`). A deadline gives its error.
With `control` they send `SELECT pay(n)`. It depends on timing.
"""

import collections
import itertools
import random
import sys
import threading
import time

from lib import ACCOUNTS, CONTROL, Cluster, Stock, failed, must, run, verdict, wait

if "stock" in sys.argv:
    (server := Stock("stock")).sql("CREATE DATABASE d")
else:
    server = Cluster().create("--lease", "3s")
connect = lambda: server.connect(database="d")
must(
    connect(),
    ACCOUNTS,
    "CREATE TABLE payment (id INT PRIMARY KEY)",
    """CREATE FUNCTION pay(n INT, payer INT) RETURNS INT MODIFIES SQL DATA BEGIN
        UPDATE account SET balance = balance - 1 WHERE id = payer; UPDATE account SET balance = balance + 1 WHERE id = 3 - payer;
        INSERT INTO payment VALUES (n); RETURN 1; END""",
)
numbers, found = itertools.count(), {}


def client(case, end, seen, paid):
    session = None
    while time.monotonic() < end:
        session, n = session or wait(connect), next(numbers)
        if case == "deadline":
            run(session, f"SET max_statement_time = {random.uniform(0.0001, 0.003):.6f}")
        answer = run(session, f"{'SELECT' if CONTROL else 'DO'} pay({n}, {1 + n % 2 * (case == 'deadlock')})")
        paid.update([] if failed(answer) else [(n,)])
        seen[answer if failed(answer) else "OK"] += 1
        session = None if answer in (2006, 2013) else session


for case in [it for it in ("deadline", "deadlock") if it in sys.argv] or ["deadline", "deadlock"]:
    seen, paid = collections.Counter(), set()
    clients = [threading.Thread(target=client, args=[case, time.monotonic() + 10, seen, paid]) for _ in range(4)]
    for it in clients:
        it.start()
    for it in clients:
        it.join()
    found[case] = dict(seen, missing=len(paid - set(must(connect(), "SELECT id FROM payment"))))
verdict(any(it["missing"] for it in found.values()), found)
