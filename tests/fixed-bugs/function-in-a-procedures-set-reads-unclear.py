"""On MariaDB, the ID of a call that has one transaction reads `unclear`, if that is a function in a `SET` or an `IF`.

The function reads the balance and debits it. With autocommit both are one transaction, which commits.
Expected: `committed`. Seen: `unclear`. With `control` the procedure calls the function by `DO`.

More cases: if
"""

import sys

from lib import ACCOUNTS, CONTROL, Cluster, must, need, verdict

USE = "IF debit() THEN SET @paid = 1; END IF" if "if" in sys.argv else "SET @paid = debit()"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    """CREATE FUNCTION debit() RETURNS INT BEGIN
        DECLARE funds INT;
        SELECT balance INTO funds FROM account WHERE id = 1 FOR UPDATE;
        IF funds < 30 THEN RETURN 0; END IF;
        UPDATE account SET balance = balance - 30 WHERE id = 1;
        RETURN 1;
    END""",
    f"CREATE PROCEDURE pay() BEGIN {'DO debit()' if CONTROL else USE}; END",
)
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    must(session, "CALL pay()")
need(cluster.sql("SELECT balance FROM account WHERE id = 1") == ((70,),), "the payment is absent")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status != "committed", f"the payment reads {status}")
