"""On PostgreSQL, a payment that gets its ID by `RETURNING` is given that of an earlier, declined one, and so reads `unclear`.

A connection takes an ID, and its debit, with autocommit on, matches no row. The next payment on it sends `BEGIN`,
`INSERT ... RETURNING synod_txn_id()` and `COMMIT`.

Expected: an ID of its own, which reads `committed`. The control has no earlier attempt.
In `failed` the debit gets an error instead.

More cases: failed
"""

import contextlib
import sys

import psycopg
from lib import ACCOUNTS, CONTROL, verdict
from pgcommits import one, start, status_of

cluster = start(members=1)
cluster.sql(ACCOUNTS, "CREATE TABLE payment (invoice INT)")
session = cluster.connect()
first = None if CONTROL else one(session, "SELECT synod_txn_id()")
with contextlib.suppress(psycopg.DataError):
    session.execute(
        f"UPDATE account SET balance = balance - 500 WHERE balance >= 500 / {int('failed' not in sys.argv)}"
    )
with session.transaction():
    second = one(session, "INSERT INTO payment VALUES (2) RETURNING synod_txn_id()")
status = status_of(cluster, second)
verdict(status != "committed", f"the declined payment had {first}, and the next has {second}, which reads {status}")
