"""A `COMMIT PREPARED` commits, and ends in 57014 ("canceling statement due to statement timeout").

A session with a `statement_timeout` of 400 ms has prepared a payment. It sends `COMMIT PREPARED` in the extended protocol, as
JDBC does, while both followers' log nodes stall for 600 ms. In the case `cancel` the server logs slow statements, and the
client cancels the plain `COMMIT` of a payment that has also truncated a table.

Expected: a request that has committed never ends in an error that means "not committed", even under a deadline.
Happens: 57014, and the payment is there. The control has no stall. The case `cancel` depends on timing, and has ten tries.

More cases: cancel
"""

import signal
import sys
import time

from lib import CONTROL, verdict
from pgcommits import Background, start

CANCELS = "cancel" in sys.argv
cluster = start("log_min_duration_statement = 100" if CANCELS else "max_prepared_transactions = 10")
cluster.sql("CREATE TABLE payment (amount int)", "CREATE TABLE staging (amount int)")
primary, stalled = cluster.primary(), [] if CONTROL else cluster.replicas()
sql = "COMMIT" if CANCELS else "COMMIT PREPARED 'p'"
for amount in range(1, 11):
    session = cluster.connect(primary)
    session.execute(f"BEGIN; INSERT INTO payment VALUES ({amount})")
    session.execute("TRUNCATE staging" if CANCELS else "PREPARE TRANSACTION 'p'; SET statement_timeout = 400")
    for member in stalled:
        cluster.send(f"m{member}/log", signal.SIGSTOP)
    commit = Background(lambda: session.execute(sql, binary=True))
    time.sleep(0.3)
    if CANCELS:
        Background(session.cancel)
    time.sleep(0.3)
    for member in stalled:
        cluster.send(f"m{member}/log", signal.SIGCONT)
    if commit.within(20) == "57014" and cluster.sql(f"SELECT 1 FROM payment WHERE amount = {amount}"):
        verdict(True, f"`{sql}` of payment {amount} got 57014, and the payment is there")
verdict(False, "no payment that committed got 57014")
