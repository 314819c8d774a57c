"""On MariaDB, the ID of a declined payment reads `committed` if its procedure has read in a transaction that it began itself.

The procedure begins, locks the balance, finds it too low, commits to let the lock go, and notes the refusal.
Expected: `unclear`, since `committed` speaks for "the first of the call's [transactions] that used a table". Seen: `committed`.
With `control` it rolls back. It may also begin anew, use `autocommit`, or get the balance as an argument.

More cases: begin, autocommit, argument
"""

import sys

from lib import ACCOUNTS, CONTROL, Cluster, must, need, verdict

BALANCE = "SELECT balance FROM account WHERE id = 1"
opening, end, argument = f"START TRANSACTION; SET funds = ({BALANCE} FOR UPDATE)", "COMMIT", "0"
if "begin" in sys.argv:
    end = "START TRANSACTION"
if "autocommit" in sys.argv:
    opening, end = opening.replace("START TRANSACTION", "SET autocommit = 0"), "SET autocommit = 1"
if "argument" in sys.argv:
    opening, end, argument = "DO 0", "DO 0", f"({BALANCE})"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE declined (id INT PRIMARY KEY)",
    f"""CREATE PROCEDURE pay(funds INT) BEGIN
        {opening};
        IF funds >= 500 THEN UPDATE account SET balance = balance - 500 WHERE id = 1;
        ELSE {"ROLLBACK" if CONTROL else end}; INSERT declined VALUES (1); END IF;
        COMMIT;
    END""",
)
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    must(session, f"CALL pay({argument})")
need(cluster.sql("SELECT * FROM declined"), "the payment was not declined")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status != "unclear", f"the declined payment reads {status}")
