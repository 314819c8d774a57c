"""On a PostgreSQL primary, anybody's `COMMIT PREPARED` moves the position of every older snapshot up to that commit.

A report takes a snapshot at `REPEATABLE READ`. Five payments then begin and are acknowledged, one after another, and
another session makes a two-phase commit on another table. The report then reads the payments with `synod_position()`.

Expected: a position below those of the payments, which it does not show.
Happens: a position above all five. Whoever goes on from there never sees them.
The control commits in one phase.
"""

from lib import *
from pgcommits import start

cluster = start("max_prepared_transactions = 10")
cluster.sql("CREATE TABLE payment (key int PRIMARY KEY); CREATE TABLE other (key int)")
report = cluster.connect()
report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM payment")
paid = [cluster.sql(f"INSERT INTO payment VALUES ({key})", "SELECT synod_last_commit()")[0][0] for key in range(5)]
ending = ["COMMIT"] if CONTROL else ["PREPARE TRANSACTION 'x'", "COMMIT PREPARED 'x'"]
cluster.sql("BEGIN", "INSERT INTO other VALUES (1)", *ending)
position, count = report.execute("SELECT synod_position(), count(*) FROM payment").fetchone()
verdict(count != sum(it <= position for it in paid), f"a read at {position} shows {count} of the payments at {paid}")
