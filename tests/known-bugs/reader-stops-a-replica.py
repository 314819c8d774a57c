"""A reader's row lock holds up a replica's applier, and nothing frees it. With both replicas held, no failover ends.

`stalled` is a locking read whose client does not fetch the result. It lasts for net_write_timeout, which the session
sets. `idle` has autocommit off, has run `SET @v = (SELECT ...)`, and does nothing. It lasts for
idle_transaction_timeout.
"""

import signal
import time

from lib import CONTROL, attack, must, wait


def stalled(session):
    must(session, "SET net_write_timeout = 3600")
    session._execute_command(3, "SELECT * FROM accounts" + ("" if CONTROL else " LOCK IN SHARE MODE"))


def idle(session):
    must(
        session,
        "SET autocommit = 0",
        "SELECT SUM(balance) FROM accounts" if CONTROL else "SET @v = (SELECT SUM(balance) FROM accounts)",
    )


def check(cluster):
    writer, wrong = cluster.connect(), []
    must(
        writer,
        "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT, memo TEXT)",
        "INSERT accounts SELECT seq, 0, REPEAT('x', 2000) FROM seq_1_to_10000",
    )
    for read in (idle, stalled):
        cluster.rest()
        replicas = cluster.replicas()
        readers = [cluster.connect(m) for m in replicas]
        for reader in readers:
            read(reader)
        time.sleep(2)
        position = must(writer, "UPDATE accounts SET balance = balance + 1 WHERE id = 1", "SELECT synod_last_commit()")[
            0
        ][0]
        if held := [m for m in replicas if cluster.ask(f"SELECT synod_wait({position}, 8000)", m) == 1205]:
            wrong.append(f"{read.__name__} readers held members {held} for over 8 s")
        if read is stalled:
            cluster.send(f"m{cluster.primary()}/store", signal.SIGKILL)
            if not wait(lambda: cluster.ask("UPDATE accounts SET balance = 1 WHERE id = 2") == (), 20):
                wrong.append("no writes for 20 s after the primary was killed")
        for reader in readers:
            reader._force_close()
    return "; ".join(wrong)


attack(check)
