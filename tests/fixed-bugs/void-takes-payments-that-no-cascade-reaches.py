"""On MariaDB, a void takes later payments that have nothing to do with it, because one of them deletes a row.

Steps: the replicas' stores are down. Drop a `CHECK` constraint. Settle a hold, which deletes its row and credits an account, and
make five more payments to that account. Void the first record with `--with-dependents`. No table has a foreign key.
With `trigger` the record updates another hold's note, and a trigger of the holds could write notes, but does not.
With `cascade` it does the same, and the notes have a foreign key in place of that trigger.
Expected: no payment is void, since none has touched the record's rows.
The bug: all six are.
With `control` the hold is updated, and not deleted.

More cases: trigger, cascade
"""

from lib import *

cluster = with_probe()
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE hold (id INT PRIMARY KEY, amount INT)",
    "CREATE TABLE note (id INT PRIMARY KEY, hold INT, size INT, CONSTRAINT small CHECK (size < 9))",
    "INSERT INTO hold VALUES (1, 1), (2, 1); INSERT INTO note VALUES (1, 2, 1)",
)
first = "UPDATE note SET size = 2"
if "trigger" in sys.argv[3:]:
    cluster.sql("CREATE TRIGGER large AFTER DELETE ON hold FOR EACH ROW UPDATE note SET size = 0 WHERE hold = OLD.id")
elif "cascade" in sys.argv[3:]:
    cluster.sql("ALTER TABLE note ADD FOREIGN KEY (hold) REFERENCES hold (id) ON DELETE CASCADE")
else:
    first = "ALTER TABLE note DROP CONSTRAINT small"
cluster.rest()
replicas = cluster.replicas()
for member in replicas:
    cluster.kill(f"m{member}/store", signal.SIGTERM)
record = cluster.head() + 1
pay = "UPDATE account SET balance = balance + 1 WHERE id = 1"
settle = "UPDATE hold SET amount = 0" if CONTROL else "DELETE FROM hold"
cluster.sql(first, f"BEGIN; {settle} WHERE id = 1; {pay}; COMMIT", *[pay] * 5)

said = cluster.must("dispute", "void", record, "--without-dispute", "--with-dependents", "--yes")
cluster.start(*replicas, parts=["store"])
wait_for("the stores to serve", lambda: cluster.settle(0), 120)
paid = cluster.sql("SELECT balance - 100 FROM account WHERE id = 1")[0][0]
named = re.findall(r"at position (\d+) is void", said)
verdict(paid != 6, f"the void took the positions {named}, and {paid} of 6 payments are left")
