"""On MariaDB, a payment that has asked for its ID again commits after a lookup of the first ID has said `unclear`.

The client saves an ID, sends a check, asks again and pays. Whoever hears `unclear` looks at the rows, finds none, and pays again.
Expected: after any answer but `pending`, the rows no longer change. The lookup comes before each of the payment's requests in
turn, and after the last. With `control` the payment does not ask again.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, must, need, run, verdict

ASK = "DO 0" if CONTROL else "SELECT synod_txn_id()"
CHECK = "CALL tariff()"
OPENINGS = [[CHECK, ASK, "BEGIN"], [CHECK, "BEGIN", ASK], [CHECK, ASK, CHECK, ASK, "BEGIN"]]

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "CREATE PROCEDURE tariff() SET @cents = 3")


def play(key, scene):
    opening, unsent = scene
    requests = [*opening, f"INSERT payment VALUES ({key})", "COMMIT"]
    rows = lambda: len(cluster.sql(f"SELECT id FROM payment WHERE id = {key}"))
    session = cluster.connect()
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    look_up = lambda: cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0]
    must(session, *requests[: len(requests) - unsent])
    status, seen = look_up(), rows()
    for request in requests[len(requests) - unsent :]:
        run(session, request)
    final, paid = look_up(), rows()
    need(unsent or paid, "the payment has failed")
    is_right = (status == "pending" or seen == paid) and final == ("unclear" if paid else "aborted")
    return None if is_right else f"{opening}, {unsent} unsent: {status} with {seen} rows, then {final} with {paid}"


scenes = list(itertools.product(OPENINGS, range(4)))
wrong = [it for it in ThreadPoolExecutor(len(scenes)).map(play, itertools.count(), scenes) if it]
verdict(wrong, f"{len(wrong)} of {len(scenes)} lookups misled: {wrong}")
