"""On MariaDB, a void makes a later `DELETE` cascade into payments that it had left alone, and nobody is told.

Steps: the replicas' stores are down. Move an account's payments to another account, and delete the empty one. Void the move with
`--with-dependents`, and start those stores. With `key`, the foreign key is dropped in place of the move, and that is voided.
Expected: the payments are still there, since no transaction that wrote them is void and none has deleted them. The command may
take the `DELETE` as a dependent, or the members may stop at it.
Happens: the command names only the move. The members apply the `DELETE`, whose cascade is not in the log, and lose the payments.
With `control` the empty account is not deleted.
"""

from lib import *

cluster = with_probe()
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE payment (id INT PRIMARY KEY, account INT,"
    " CONSTRAINT owner FOREIGN KEY (account) REFERENCES account (id) ON DELETE CASCADE)",
    "INSERT INTO payment VALUES (1, 1), (2, 1), (3, 2)",
)
cluster.rest()
replicas = cluster.replicas()
for member in replicas:
    cluster.kill(f"m{member}/store", signal.SIGTERM)
record = cluster.head() + 1
is_of_key = "key" in sys.argv[3:]
cluster.sql("ALTER TABLE payment DROP FOREIGN KEY owner" if is_of_key else "UPDATE payment SET account = 2")
cluster.sql("DO 0" if CONTROL else "DELETE FROM account WHERE id = 1")
payments = lambda: [it for (it,) in cluster.sql("SELECT id FROM payment ORDER BY id", timeout=5)]
need(payments() == [1, 2, 3], "the payments have not outlasted their account")

said = cluster.must("dispute", "void", record, "--without-dispute", "--with-dependents", "--yes")
cluster.start(*replicas, parts=["store"])
wait_for("the stores to serve or stop", lambda: cluster.status()["disputes"] or cluster.settle(0), 120)
if cluster.status()["disputes"]:
    verdict(False, "the members have stopped")
named = re.findall(r"at position (\d+) is void", said)
verdict(payments() != [1, 2, 3], f"the void took the positions {named}; of the payments 1 to 3, {payments()} are left")
