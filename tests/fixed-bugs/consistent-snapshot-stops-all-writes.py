"""On a MariaDB primary, `START TRANSACTION WITH CONSISTENT SNAPSHOT` beside payments stops all writes for 5 s, and gets 1205.

Two clients start such transactions, as a dump does, three pay, and two read. There is no fault.
Expected: no payment waits for seconds, and no snapshot is refused. The control starts its transactions with BEGIN.

It depends on timing. It is played on request.
"""

import multiprocessing
import time

from lib import ACCOUNTS, CONTROL, Cluster, run, verdict

START = "BEGIN" if CONTROL else "START TRANSACTION WITH CONSISTENT SNAPSHOT"
READ = [START, "SELECT * FROM account", "COMMIT"]
PAY = "UPDATE account SET balance = balance + 1 WHERE id = {}".format
CLIENTS = [READ, READ, [PAY(1)], [PAY(3)], ["BEGIN", PAY(2), "COMMIT"], READ[1:2], READ[1:2]]

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
forks = multiprocessing.get_context("fork")
end, has_shown = time.monotonic() + 50, forks.Event()


def slowest(statements):
    """The longest time that one took, how many got 1205, and how many rounds there were."""
    longest = refused = rounds = 0
    with cluster.connect() as session:
        while time.monotonic() < end and not has_shown.is_set():
            rounds += 1
            for sql in statements:
                began = time.monotonic()
                refused += run(session, sql) == 1205
                longest = max(longest, time.monotonic() - began)
            if refused:
                has_shown.set()
    return longest, refused, rounds


with forks.Pool(len(CLIENTS)) as pool:
    longest, refused, rounds = zip(*pool.map(slowest, CLIENTS, 1))
verdict(
    max(longest[2:5]) > 4 or any(refused),
    f"a payment waited {max(longest[2:5]):.2f} s, and {sum(refused[:2])} of {sum(rounds[:2])} snapshots got 1205",
)
