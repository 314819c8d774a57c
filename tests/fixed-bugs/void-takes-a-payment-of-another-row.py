"""`dispute void --with-dependents` takes a payment on another row, if a column or the key has been changed in between.

Steps, on MariaDB: a disputed payment of account 1 appends a line to `audit`. That table is altered. A payment of account 2 then
updates its own, older line. The cases:

    (none)  `audit` has no key, and the column that tells the two lines apart is renamed
    pair    the lines' keys are (1, 2) and (2, 1), and a renaming changes the alphabetical order of the key's columns
    key     `audit` gets another primary key, in which the older line has the number that the new one had

Expected: account 2 keeps its payment. With `control` a column is added instead.

More cases: pair, key
"""

import re
import sys

from lib import ACCOUNTS, need, verdict, wait_for, with_probe

CASES = {
    "renamed": ("", 1, "RENAME COLUMN account TO payer", "payer"),
    "control": ("", 1, "ADD note INT", "account"),
    "pair": (", PRIMARY KEY (account, batch)", 2, "RENAME COLUMN account TO payer", "payer"),
    "key": (", PRIMARY KEY (account)", 2, "DROP PRIMARY KEY, ADD PRIMARY KEY (batch)", "account"),
}
key, batch, change, column = CASES[[*sys.argv[3:], "renamed"][0]]
cluster = with_probe()
cluster.sql(ACCOUNTS, f"CREATE TABLE audit (account INT, batch INT, amount INT{key})", "INSERT audit VALUES (2, 1, 5)")
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE account SET balance = 7 WHERE id = 1")
with cluster.lagging(replicas):
    wrong = cluster.commit(
        f"BEGIN; UPDATE account SET balance = 5 WHERE id = 1; INSERT audit VALUES (1, {batch}, 5); COMMIT"
    )
    cluster.sql(f"ALTER TABLE audit {change}")
    cluster.commit(
        f"BEGIN; UPDATE account SET balance = 555 WHERE id = 2; UPDATE audit SET amount = 6 WHERE {column} = 2; COMMIT"
    )
wait_for("the dispute", lambda: all(cluster.stopped_at(member, wrong) for member in replicas))
said = wait_for("the ruling", lambda: cluster.must("dispute", "void", wrong, "--with-dependents", "--yes"))
need(cluster.settle(60), "writes do not resume")
[(balance,)] = wait_for("a read", lambda: cluster.sql("SELECT balance FROM account WHERE id = 2"))
verdict(balance != 555, f"account 2 has {balance} of 555; the command said {re.findall('Lost too: [^:]*', said)}")
