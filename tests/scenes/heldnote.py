"""Changes the schema of the accounts on MariaDB, while a payment waits to take a note."""

import threading

from lib import CONTROL, must, run, wait_for


def pay_while_the_note_waits(cluster, note, requests):
    """`note` is the `UPDATE note` that the requests come to. Gives their answers, and the first account's balance."""
    session, answers = cluster.connect(), []
    with cluster.connect() as holder:
        must(holder, "BEGIN", note)
        client = threading.Thread(target=lambda: answers.extend(run(session, it) or "OK" for it in requests))
        client.start()
        waiting = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'UPDATE note%'"
        wait_for("the note", lambda: cluster.sql(waiting))
        cluster.sql("DO 0" if CONTROL else "ALTER TABLE account ADD remark TEXT")
    client.join()
    [(balance,)] = cluster.sql("SELECT balance FROM account WHERE id = 1")
    return answers, balance
