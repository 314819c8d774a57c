"""On MariaDB, a payment is acknowledged and absent, if a handler hides its abort and its `COMMIT` is not a request of its own.

The request is `BEGIN; debit; credit; CALL take_note(); COMMIT`, as in the recipe "one round trip". The procedure does not mind if
its note fails. A column is added to the accounts while the note waits for a row.

Expected: an error, or the payment. Seen: OK, and no payment. The control has no schema change.
The other cases send each statement alone, and commit by `SET autocommit = 1` or by the next `BEGIN`.

The `CALL` may also be a prepared one or a block, and the payment a procedure's that commits by turning `autocommit` on.

In the cases with `key` the note is found by its key, and the server then rolls back only between two of the procedure's statements.

More cases: autocommit, begin, change, prepared, block, inside, key, key-inside
"""

import sys

from heldnote import pay_while_the_note_waits
from lib import ACCOUNTS, Cluster, failed, verdict

CASE = "-".join(sys.argv[1:]).split("-")
NOTE = "UPDATE note SET seen = seen + 1" + " WHERE id = 1" * ("key" in CASE)
SHRUGS = f"DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; {NOTE}"
payment = [
    "UPDATE account SET balance = balance - 30 WHERE id = 1",
    "UPDATE account SET balance = balance + 30 WHERE id = 2",
    "CALL take_note()",
]
requests = ["; ".join(["BEGIN", *payment, "COMMIT"])]
if "autocommit" in sys.argv:
    requests = ["SET autocommit = 0", *payment, "SET autocommit = 1"]
if "begin" in sys.argv:
    requests = ["BEGIN", *payment, "BEGIN", "COMMIT"]
if "change" in sys.argv:
    requests = ["BEGIN", *payment, "CREATE TABLE other (id INT PRIMARY KEY)"]
if "prepared" in sys.argv:
    requests = [requests[0].replace(payment[2], f"EXECUTE IMMEDIATE '{payment[2]}'")]
if "block" in sys.argv:
    requests = [requests[0].replace(payment[2], f"BEGIN NOT ATOMIC {SHRUGS}; END")]
if "inside" in CASE:
    requests = ["CALL pay()"]

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE note (id INT PRIMARY KEY, seen INT); INSERT note VALUES (1, 0)",
    f"CREATE PROCEDURE take_note() BEGIN {SHRUGS}; END",
    f"CREATE PROCEDURE pay() BEGIN SET autocommit = 0; {'; '.join(payment)}; SET autocommit = 1; END",
)
answers, balance = pay_while_the_note_waits(cluster, NOTE, requests)
verdict(balance != 70 and not any(map(failed, answers)), f"the answers were {answers}; the balance is {balance}, of 70")
