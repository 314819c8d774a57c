"""A replaced PostgreSQL primary gives stale rows to a transaction that has written or locked any row.

The primary's log node is frozen. Its successor acknowledges a new balance, which the old session then reads.

Expected: reads on the primary see every acknowledged commit, or are not answered.
Seen: the old balance. In the control the transaction has locked nothing.

It depends on timing.
"""

import signal

import psycopg
from lib import CONTROL, verdict, wait, wait_for
from postgres import Postgres

BALANCE = "SELECT balance FROM account WHERE id = 1"
cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT)", "INSERT INTO account VALUES (1, 100), (2, 100)")
old, others = cluster.primary(), cluster.replicas()
for member in others:
    wait_for("the replicas", lambda: cluster.sql(BALANCE, member=member))
session = cluster.connect(old)
for sql in ("BEGIN", "SELECT * FROM account WHERE id = 2" + ("" if CONTROL else " FOR UPDATE"), BALANCE):
    session.execute(sql)
cluster.send(f"m{old}/log", signal.SIGSTOP)
pay = lambda member: wait(
    lambda: cluster.sql("UPDATE account SET balance = 70 WHERE id = 1 RETURNING 1", member=member), 0
)
wait_for("a successor", lambda: any(map(pay, others)))
try:
    answer = session.execute(BALANCE).fetchone()[0]
except psycopg.Error as error:
    answer = error
verdict(answer == 100, f"a read that was sent after 70 was acknowledged got: {answer}")
