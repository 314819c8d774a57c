"""A SKIP LOCKED that has got an account misses rows which are only ever locked after that account. It depends on timing.

1. Payers send `BEGIN; UPDATE account ...; UPDATE pocket ...; COMMIT` as one request. So nobody locks a pocket
   without holding its account, and the balance is the sum of the pockets.
2. A worker's first statement locks the account and its pockets by a join, with FOR UPDATE SKIP LOCKED.

Expected: it gets no row, if the account is busy, or else the account with all of its pockets.
Happens: it gets the account with pockets missing, so the sum is wrong. Reordered requests hold those pockets.
With `control` the payers' requests begin with a comment, so they are not reordered. `stock` runs it on a stock server.
"""

import collections

from busy_rows import payers
from lib import *

POCKETS = 50
if "stock" in sys.argv[3:]:
    stock = Stock("stock", "--innodb-flush-log-at-trx-commit=0")
    stock.sql("CREATE DATABASE d")
    open_session = lambda: stock.connect(database="d")
else:
    cluster = Cluster().create("--lease", "3s")
    primary = cluster.primary()
    open_session = lambda: cluster.connect(primary)
worker = open_session()
must(
    worker,
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
    "CREATE TABLE pocket (id INT PRIMARY KEY, account INT, amount INT)",
    f"INSERT INTO account VALUES (1, {POCKETS})",
    f"INSERT INTO pocket SELECT seq - 1, 1, 1 FROM seq_1_to_{POCKETS}",
)


def payment(n):
    return (
        f"{'/* as it is */' if CONTROL else ''} BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1;"
        f" UPDATE pocket SET amount = amount + 1 WHERE id = {n % POCKETS}; COMMIT"
    )


QUERY = (
    "SELECT a.balance, p.amount FROM account a STRAIGHT_JOIN pocket p ON p.account = a.id"
    " WHERE a.id = 1 FOR UPDATE SKIP LOCKED"
)
threads, seen, example = payers(open_session, payment, count=3, each=2000), collections.Counter(), None
while any(it.is_alive() for it in threads):
    rows = run(worker, QUERY)
    if failed(rows) or not rows:
        seen["busy"] += 1
    elif len(rows) == POCKETS and rows[0][0] == sum(it[1] for it in rows):
        seen["whole"] += 1
    else:
        seen["wrong"] += 1
        example = (
            f"a balance of {rows[0][0]} with {len(rows)} of {POCKETS} pockets, which hold {sum(it[1] for it in rows)}"
        )
need(seen["whole"] + seen["wrong"] >= 20, f"the worker hardly ever got the account: {dict(seen)}")
verdict(example, f"{dict(seen)}" + (f", such as {example}" if example else ""))
