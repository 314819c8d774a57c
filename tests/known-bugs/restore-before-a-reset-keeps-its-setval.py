"""A PostgreSQL restore to before a transaction has that transaction's `setval`, so the sequence gives its numbers again.

Steps: three invoices take their numbers from a sequence. By mistake, one transaction deletes them and sets the sequence back, while
another session commits. Restore with `--before` and its ID, and write an invoice.
Expected: the invoice gets a new number, or the restore is refused.
Happens: two invoices have the number 1.
With `control` the transaction uses `ALTER SEQUENCE ... RESTART`.
It is played on request.
"""

from lib import *
from pgkit import Pg

place = f"{WORK}/place"
cluster = Pg().create(members=1)
cluster.follow(place)
cluster.sql("CREATE TABLE invoice (number serial)", *["INSERT INTO invoice DEFAULT VALUES"] * 3)
cluster.backup(place)
with cluster.connect() as session, session.transaction():
    [(txn,)] = session.execute("SELECT synod_txn_id()")
    session.execute("DELETE FROM invoice")
    session.execute(
        "ALTER SEQUENCE invoice_number_seq RESTART" if CONTROL else "SELECT setval('invoice_number_seq', 1, false)"
    )
    cluster.sql(ACCOUNTS)
cluster.wait_for_the_archive()
restored = Pg("restored", PORT + 50)
status, said = restored.restore(place, "--before", txn)
if status:
    verdict(False, said.splitlines()[-1])
numbers = restored.up().sql("INSERT INTO invoice DEFAULT VALUES", "SELECT number FROM invoice ORDER BY 1")
verdict(len(set(numbers)) != 4, f"the invoices have the numbers {numbers}")
