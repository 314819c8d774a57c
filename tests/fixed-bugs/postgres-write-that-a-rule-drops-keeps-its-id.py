"""On PostgreSQL, a write that a rule turns into nothing spends no ID, so it reads `committed` after the next payment.

A closed ledger has the rule `ON INSERT DO INSTEAD NOTHING`. A client asks for an ID before each of two inserts.

Expected: two IDs, of which the first reads `aborted`.
Happens: one ID, which reads `committed`.
The control's first insert has a false condition instead.
"""

from lib import *
from pgcommits import one, start, status_of

cluster = start()
cluster.sql("CREATE TABLE payment (key int); CREATE TABLE closed (key int)")
cluster.sql("CREATE RULE closing AS ON INSERT TO closed DO INSTEAD NOTHING")
session = cluster.connect()
first = one(session, "SELECT synod_txn_id()")
session.execute("INSERT INTO payment SELECT 1 WHERE false" if CONTROL else "INSERT INTO closed VALUES (1)")
second = one(session, "SELECT synod_txn_id()")
session.execute("INSERT INTO payment VALUES (2)")
status = status_of(cluster, first)
verdict(status == "committed", f"the insert that did nothing had {first}, which reads {status}; the next had {second}")
