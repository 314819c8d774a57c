"""On MariaDB the ID of a procedure that declines its payment, and commits only a note of that, reads `committed`.

A client that has lost the answer takes the payment for made. Expected: `unclear`.
With `control` the procedure first tries the debit, which matches no row.
It may also read by a statement, or note the refusal by a function or in a transaction.

More cases: statement, function, transaction
"""

import sys

from lib import ACCOUNTS, CONTROL, Cluster, must, need, verdict

DEBIT = "UPDATE account SET balance = balance - 500 WHERE id = 1"
NOTE = "INSERT declined VALUES (1)"
if "function" in sys.argv:
    NOTE = "SET @noted = notes()"
if "transaction" in sys.argv:
    NOTE = f"START TRANSACTION; {NOTE}; COMMIT"
TRIES = f"{DEBIT} AND balance >= 500; IF ROW_COUNT() = 0 THEN {NOTE}; END IF"
LOOKS = f"IF (SELECT balance FROM account WHERE id = 1) >= 500 THEN {DEBIT}; ELSE {NOTE}; END IF"
if "statement" in sys.argv:
    LOOKS = f"SELECT balance INTO @n FROM account WHERE id = 1; IF @n >= 500 THEN {DEBIT}; ELSE {NOTE}; END IF"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS, "CREATE TABLE declined (id INT PRIMARY KEY)")
cluster.sql("CREATE FUNCTION notes() RETURNS INT BEGIN INSERT declined VALUES (1); RETURN 1; END")
cluster.sql(f"CREATE PROCEDURE pay() BEGIN {TRIES if CONTROL else LOOKS}; END")
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    rows = must(session, "CALL pay()", "SELECT balance FROM account JOIN declined USING (id)")
need(rows == ((100,),), "the payment was not declined")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status == "committed", f"the declined payment reads {status}")
