"""On MariaDB, the ID of a payment that failed inside a stored function goes to the session's next payment, and reads `committed`.

With autocommit on, a client takes an ID and sends `SELECT pay(1)`. It is ended by
max_statement_time before its first row, as it waits for a table. The client sends ROLLBACK, takes an ID for another payment, and makes that one.

Expected: the first ID is spent, since its transaction has ended, and reads `aborted`. No ID is given twice.
What happens: both payments get the same ID, so the one that failed reads `committed`. With `control` it is a procedure.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, need, run, verdict

BODY = "BEGIN UPDATE account SET balance = balance - 5 WHERE id = 1; UPDATE account SET balance = balance + 5 WHERE id = payee; {} END"
cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, f"CREATE FUNCTION pay(payee INT) RETURNS INT MODIFIES SQL DATA {BODY.format('RETURN 1;')}")
cluster.sql(f"CREATE PROCEDURE pay(payee INT) {BODY.format('')}")
PAY = "BEGIN; CALL pay({}); COMMIT" if CONTROL else "SELECT pay({})"
holder, client = cluster.connect(), cluster.connect()
must(holder, "LOCK TABLES account WRITE")

first = must(client, "SET max_statement_time = 1", "SELECT synod_txn_id()")[0][0]
need(run(client, PAY.format(2)) == 1969, "the first payment was not ended by its deadline")
second = must(client, "ROLLBACK", "SET max_statement_time = 0", "SELECT synod_txn_id()")[0][0]
must(holder, "UNLOCK TABLES"), must(client, PAY.format(3))

status, balances = cluster.sql(f"SELECT synod_txn_status('{first}')")[0][0], cluster.sql("SELECT balance FROM account")
need(balances == ((95,), (100,), (105,)), balances)
verdict(
    status == "committed",
    f"the payment to account 2 was not made, and its ID {first} reads {status}; the next one got {second}",
)
