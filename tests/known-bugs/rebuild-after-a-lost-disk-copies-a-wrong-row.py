"""A MariaDB member loses its rows, and is rebuilt from a replica with a wrong row, without comparing that with the primary.

Expected: it gets the right balance, or waits. In the control no row is wrong. It is played on request.
"""

from lib import ACCOUNTS, CONTROL, SHORT_LOG, verdict, wait_for, with_probe

cluster = with_probe(**SHORT_LOG)
cluster.sql(ACCOUNTS)
cluster.trim(cluster.head())
donor, member = cluster.replicas()
cluster.plant(donor, f"UPDATE account SET balance = {100 if CONTROL else 666} WHERE id = 1")
cluster.lose_rows(member)
cluster.start(member, parts=["store"])
[(seen,)] = wait_for("the rebuild", lambda: cluster.sql("SELECT balance FROM account WHERE id = 1", member=member), 120)
verdict(seen != 100, f"the balance is 100, and the rebuilt member reads {seen}")
