"""On MariaDB, a void lets a later `DELETE` cascade into payments, if that transaction also writes the payments' table.

An account's payments are moved, and the empty account is deleted in a transaction that adds another payment. The move is voided.
Expected: the payments stay, or the members stop. Happens: they are gone, and nobody is told.
In the control that payment is a transaction of its own. It is played on request.
"""

from lib import ACCOUNTS, CONTROL, verdict, with_probe
from voiding import void_the_first

cluster = with_probe()
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE payment (id INT PRIMARY KEY, account INT REFERENCES account (id) ON DELETE CASCADE)",
    "INSERT INTO payment VALUES (1, 1), (2, 1)",
)
later = ("DELETE FROM account WHERE id = 1", "INSERT INTO payment VALUES (3, 3)")
named = void_the_first(cluster, "UPDATE payment SET account = 2", *(later if CONTROL else ("BEGIN", *later, "COMMIT")))
if cluster.status()["disputes"]:
    verdict(False, "the members have stopped")
left = cluster.sql("SELECT id FROM payment WHERE id < 3")
verdict(len(left) < 2, f"the void took the positions {named}; of the payments 1 and 2, {len(left)} are left")
