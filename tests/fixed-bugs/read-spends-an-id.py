"""On MariaDB, a SELECT spends the session's ID, so the payment that follows it reads `aborted`.

With autocommit on, a client takes an ID, reads a fee from a stored function that has a CALL in it, and pays in a transaction.

Expected: `committed`, since "a SELECT, SET or SHOW does not" spend an ID.
What happens: `aborted`, which allows a retry, with the payment on every member. With `control` the function has no CALL.
The case `explain` sends an EXPLAIN UPDATE behind a comment in place of the read, and its control leaves the comment out.

More cases: explain
"""

import sys

from lib import ACCOUNTS, CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    ACCOUNTS,
    "CREATE PROCEDURE tariff(OUT cents INT) SET cents = 3",
    f"CREATE FUNCTION fee() RETURNS INT DETERMINISTIC BEGIN DECLARE c INT; {'SET c = 3' if CONTROL else 'CALL tariff(c)'}; RETURN c; END",
)
explain = ("" if CONTROL else "/* trace 7 */ ") + "EXPLAIN UPDATE account SET balance = 0 WHERE id = 1"
with cluster.connect() as client:
    [(txn,)] = must(client, "SELECT synod_txn_id()")
    must(client, explain if "explain" in sys.argv else "SELECT fee()")
    must(client, "BEGIN", "UPDATE account SET balance = balance - 53 WHERE id = 1", "COMMIT")
question = f"SELECT synod_txn_status('{txn}'), balance FROM account WHERE id = 1"
found = {cluster.sql(question, member=member)[0] for member in cluster.members}
verdict(("aborted", 47) in found, f"the acknowledged payment {txn} has this outcome and balance: {found}")
