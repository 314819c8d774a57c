"""On MariaDB a call's ID reads `void` though it has committed rows, if a handler took a failed schema change before that.

That is the usual form of a migration that may run twice. `void` tells its client to run it again. With `control` the change succeeds.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    "DO 0" if CONTROL else "CREATE INDEX by_balance ON account (balance)",
    """CREATE PROCEDURE migrate() BEGIN DECLARE CONTINUE HANDLER FOR 1061 BEGIN END;
       CREATE INDEX by_balance ON account (balance); UPDATE account SET balance = balance * 100; END""",
)
with cluster.connect() as client:
    [(txn,)] = must(client, "SELECT synod_txn_id()")
    must(client, "CALL migrate()")
[(status, balance)] = cluster.sql(f"SELECT synod_txn_status('{txn}'), balance FROM account WHERE id = 1")
verdict(status not in ("committed", "unclear"), f"the balance went from 100 to {balance}, and the ID reads {status}")
