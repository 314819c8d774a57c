"""`ALTER SYSTEM` is acknowledged, takes effect, and is silently gone after a switchover.

1. Through the router: `ALTER SYSTEM SET default_transaction_isolation = serializable`, and `pg_reload_conf()`.
2. Two clients each check that a customer's two accounts cover 150, and withdraw it. One is refused, as it should be.
3. `synod switchover`. They do the same for another customer.

Expected: one is refused again, or step 1 was refused.
What happens: both commit, and the customer is overdrawn.
With `control` the setting is made with `ALTER DATABASE`.
"""

import contextlib

import psycopg
from lib import CONTROL, need, verdict, wait_for
from pgkit import Pg


def withdraw_twice(customer):
    sessions, total = (
        [cluster.connect(), cluster.connect()],
        f"SELECT sum(balance) FROM account WHERE customer = {customer}",
    )
    for session in sessions:
        session.execute("BEGIN")
        need(session.execute(total).fetchone()[0] >= 150, "the accounts do not cover it")
    for kind, session in enumerate(sessions):
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            session.execute(
                f"UPDATE account SET balance = balance - 150 WHERE (customer, kind) = ({customer}, {kind}); COMMIT"
            )
    return cluster.sql(total)[0][0]


cluster = Pg().create()
_, [other, _] = cluster.roles()
cluster.sql(
    "CREATE TABLE account (customer int, kind int, balance int)",
    "INSERT INTO account VALUES (1, 0, 100), (1, 1, 100), (2, 0, 100), (2, 1, 100)",
)
setting = f"ALTER {'DATABASE d' if CONTROL else 'SYSTEM'} SET default_transaction_isolation = serializable"
if refusal := cluster.ask(setting, **cluster.superuser()):
    verdict(False, f"it was refused: {refusal}")
cluster.admin("SELECT pg_reload_conf()")
level = lambda: cluster.sql("SHOW default_transaction_isolation")[0][0]
wait_for("the setting", lambda: level() == "serializable")
need(withdraw_twice(1) == 50, "both withdrawals have committed")

cluster.switch_to(other)
left = withdraw_twice(2)
verdict(left < 0, f"after the switchover the level is {level()}, and the customer has {left}")
