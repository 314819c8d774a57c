"""The hidden ROLLBACK of a reordered request drops the client's savepoint.

1. Make account 1 busy, so that requests which update it are reordered.
2. On a new connection with autocommit off, send `SAVEPOINT s`.
3. Send `UPDATE account ...; INSERT INTO entries ...; COMMIT`, whose insert gets 1062.
4. Send `ROLLBACK TO s`, and then `COMMIT`.

Expected, as on a stock server: both succeed, and the balance is unchanged.
Happens: `ROLLBACK TO s` gets 1305, and the COMMIT commits the update without its entry.
With `control` the request begins with a comment, so it is not reordered.
"""

from busy_rows import join, payers
from lib import *

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, "CREATE TABLE entries (id INT PRIMARY KEY)")
payment = lambda n: f"UPDATE account SET balance = balance + 1 WHERE id = 1; INSERT INTO entries VALUES ({n}); COMMIT"
join(payers(cluster.connect, lambda n: "BEGIN; " + payment(n)))
balance = lambda: cluster.sql("SELECT balance FROM account WHERE id = 1")[0][0]
before, session = balance(), cluster.connect(autocommit=False)
must(session, "SAVEPOINT s")
need(run(session, ("/* as it is */ " if CONTROL else "") + payment(1)) == 1062, "the entry is no duplicate")
answer = run(session, "ROLLBACK TO s")
run(session, "COMMIT")
verdict(
    failed(answer) or balance() != before,
    f"ROLLBACK TO gave {answer or 'OK'}, and the balance went from {before} to {balance()}",
)
