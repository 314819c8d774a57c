"""An ID reads `forgotten` while its transaction is still open. The lookup does not abort it, and it then commits.

Steps: a session fetches the ID of its next transaction, as the recipe "One round trip" does, and is then idle for longer than
`log.outcome_retention` (5 s here) while others commit. It sends a payment whose COMMIT is delayed. The client looks the ID up,
hears `forgotten`, looks at its own data as the manual says, and finds no payment. Then the COMMIT arrives.
Expected: every status but `pending` is final, and a lookup aborts an open transaction (transaction-ids.md; guarantees 15, 28).
Happens: the payment commits after the client has seen that it is missing, and the ID now reads `committed`.
With `control` the ID is fetched just before the payment.
"""

from logkit import *

cluster = Rows().make(lease="3s", log__outcome_retention="5s").take_over()
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
session = cluster.connect()
next_id = lambda: must(session, "SELECT synod_txn_id()")[0][0]
status_of = lambda txn: cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0]
txn = None if CONTROL else next_id()
later = cluster.script("SELECT synod_txn_id()", "INSERT INTO probe VALUES (1)")[0][0][0]
wait_for(
    "an outcome to expire", lambda: cluster.seconds_until_a_write(5) is not None and status_of(later) == "forgotten"
)
txn = txn or next_id()
must(session, "BEGIN", "INSERT INTO payment VALUES (1)")
first, seen = status_of(txn), cluster.sql("SELECT COUNT(*) FROM payment")[0][0]
commit = run(session, "COMMIT")
second, there = status_of(txn), cluster.sql("SELECT COUNT(*) FROM payment")[0][0]
verdict(
    first != "pending" and (there != seen or second == "committed" != first),
    f"{txn} read {first} with {seen} payments; COMMIT gave {commit or 'OK'}; it now reads {second} with {there}",
)
