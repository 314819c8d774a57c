"""While a cluster follows the old MariaDB, its reads show a part of a large transaction, and a backup keeps that part.

Steps: adopt with `--follow`. On the old server one transaction pays 1 to each of 100,000 accounts, and debits the treasury
at its end. Start `synod follow`, and read the sum of all balances through the router.
Expected: the sum is always 0 (D1, D116). The manual says that such a cluster "serves reads".
With `kept`, the follower is killed at the first wrong sum, as when the old server's machine is lost. The part then stays.
With `undone`, the payments were rolled back to a savepoint beside a temporary table. Following stops there, and most of them stay.
With `control` the transaction pays 2,000 accounts.

More cases: kept, undone
"""

import sys
import time

from lib import CONTROL, WORK, must, need, verdict, wait
from moving import OldMariaDB

old = OldMariaDB()
old.sql(
    "CREATE TABLE d.account (id INT PRIMARY KEY, balance BIGINT, note CHAR(20))",
    "INSERT d.account SELECT seq, 0, 'an ordinary account' FROM d.seq_0_to_100000",
)
cluster = old.adopt(members=3)
count = 2000 if CONTROL else 100000
with old.login() as app:
    pay = f"UPDATE account SET balance = balance + 1 WHERE id BETWEEN 1 AND {count}"
    if "undone" in sys.argv:
        must(
            app,
            "BEGIN",
            "UPDATE account SET note = 'begun' WHERE id = 0",
            "SAVEPOINT s",
            "CREATE TEMPORARY TABLE work (id INT)",
            pay,
            "ROLLBACK TO s",
            "COMMIT",
        )
    else:
        must(app, "BEGIN", pay, f"UPDATE account SET balance = balance - {count} WHERE id = 0", "COMMIT")
follower, sums, began = old.follow(), set(), time.monotonic()


def is_over():
    has_ended = follower.poll() is not None or (("undone" in sys.argv) and time.monotonic() > began + 15)
    ((total, lowest),) = cluster.sql("SELECT SUM(balance), MIN(balance) FROM account")
    sums.add(int(total))
    return has_ended or lowest < 0 or (total and ("kept" in sys.argv))


need(wait(is_over, 90, 0.005), "the transaction has not arrived")
more = ""
if ("kept" in sys.argv) and sums != {0}:
    follower.kill()
    old.process.kill()
    time.sleep(5)
    cluster.backup(f"{WORK}/place")
    more = f"; 5 s after the old server died it is {cluster.sql('SELECT SUM(balance) FROM account')[0][0]}, status is {cluster.status()['health']}, and a backup of that was confirmed"
if "undone" in sys.argv:
    more = f"; the follower has ended with {follower.poll()}, and the sum stays {cluster.sql('SELECT SUM(balance) FROM account')[0][0]}"
verdict(sums != {0}, f"the balances, which always add up to 0 on the old server, added up to {sorted(sums)}{more}")
