"""The runbook's `dispute void --with-dependents` also voids payments that share no row with the record.

Steps, on MariaDB: each payment updates one account, and appends a line to an audit table that has no primary key.
One account is wrong on the primary, so its payment is disputed. Before the replicas report that, 20 other accounts are paid.
Run the runbook's command, which is to void "the later transactions that change the same rows".

Expected: one payment is void, and the other 20 stay.
Seen: all 21 are void, for good. The command says that the 20 "change the same rows".

With `control` the audit table has a primary key.
"""

import re

from lib import CONTROL, need, verdict, wait_for, with_probe

cluster = with_probe()
cluster.sql(
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
    "INSERT INTO account SELECT seq, 100 FROM seq_0_to_20",
    f"CREATE TABLE audit (account INT {'PRIMARY KEY' if CONTROL else ''}, amount INT)",
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE account SET balance = 7 WHERE id = 0")
payment = "BEGIN; UPDATE account SET balance = balance + 5 WHERE id = {0}; INSERT INTO audit VALUES ({0}, 5); COMMIT"
with cluster.lagging(replicas):
    wrong, *others = [cluster.commit(payment.format(account)) for account in range(21)]
wait_for("the dispute", lambda: all(cluster.stopped_at(member, wrong) for member in replicas))
said = wait_for("the ruling", lambda: cluster.must("dispute", "void", wrong, "--with-dependents", "--yes"))
need(cluster.settle(90), "writes do not resume")
paid = cluster.sql("SELECT COUNT(*) FROM account WHERE id > 0 AND balance = 105")[0][0]
verdict(
    paid < len(others),
    f"{paid} of {len(others)} unrelated payments are left; it said {re.findall('Lost too: [^:]*', said)}",
)
