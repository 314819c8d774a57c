"""On the row store, a START TRANSACTION that fails with 1064 does not fail the statements behind it. Each commits
alone.
"""

from lib import ACCOUNTS, CONTROL, Cluster, run, verdict

cluster = Cluster().create(engine="rowstore", members=1)
cluster.sql(ACCOUNTS)
begin = "START TRANSACTION READ " + ("WRITE" if CONTROL else "WRTE")
with cluster.connect() as session:
    answers = [run(session, it) or "OK" for it in (begin, "UPDATE account SET balance = 0 WHERE id = 1", "ROLLBACK")]
balance = cluster.sql("SELECT balance FROM account WHERE id = 1")[0][0]
verdict(balance != 100, f"the answers were {answers}, and the balance after the ROLLBACK is {balance}")
