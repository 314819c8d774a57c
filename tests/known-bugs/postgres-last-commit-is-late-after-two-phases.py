"""On PostgreSQL, `synod_last_commit()` moves on after a two-phase transaction, even one that is rolled back.

Expected: it stays at the session's last commit. The control rolls back without preparing.
"""

from lib import CONTROL, verdict
from pgcommits import one, start

session = start("max_prepared_transactions = 10", members=1).connect()
session.execute("CREATE TABLE payment (id INT)")
before = one(session, "SELECT synod_last_commit()")
session.execute("BEGIN; INSERT INTO payment VALUES (1)")
for sql in ["ROLLBACK"] if CONTROL else ["PREPARE TRANSACTION 'x'", "ROLLBACK PREPARED 'x'"]:
    session.execute(sql)
after = one(session, "SELECT synod_last_commit()")
verdict(after != before, f"the session's last commit was at {before}, and it is told {after}")
