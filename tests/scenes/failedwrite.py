"""Asks whether a write that has failed has spent its ID."""

from lib import need, verdict
from wire import error_of


def judge_the_id_of_a_failed_write(cluster, client, first, answer):
    """The write had the ID `first`, and got `answer`. That ID must not read `committed` after the client's next payment."""
    second = client.value("SELECT synod_txn_id()")
    need(not error_of(client.query("UPDATE account SET balance = 5 WHERE id = 2")), "the next payment has failed")
    [(status,)] = cluster.sql(f"SELECT synod_txn_status('{first}')")
    verdict(
        status == "committed",
        f"the write with the ID {first} got {error_of(answer)} and reads {status}; the next payment had {second}",
    )
