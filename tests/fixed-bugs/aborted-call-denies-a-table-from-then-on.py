"""On MariaDB, a schema change that aborts a CALL leaves that connection saying that an existing table does not exist.

`pay` updates `account`, whose trigger writes `mirror`. Eight clients call it on new connections, while a migration makes and drops an index on
`account`. A call that gets 1213 is rolled back and sent again, as the manual says.

Expected: the retry pays. On a stock server the change waits, and no call fails at all.
What happens: the retry gets 1146, "Table 'd.mirror' doesn't exist", and so does every later call on that connection, long after the
changes have ended. With `control` the index is on another table. It depends on timing, and mostly shows within a few changes.
"""

import random
import threading
import time

from lib import CONTROL, Cluster, failed, run, verdict, wait

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    *(
        f"CREATE TABLE {it} (id INT PRIMARY KEY, n INT); INSERT INTO {it} SELECT seq, 0 FROM seq_0_to_7"
        for it in ("account", "mirror", "other")
    ),
    "CREATE TRIGGER t AFTER UPDATE ON account FOR EACH ROW UPDATE mirror SET n = NEW.n WHERE id = NEW.id",
    "CREATE PROCEDURE pay(x INT) UPDATE account SET n = n + 1 WHERE id = x",
)
end, spoiled = time.monotonic() + 30, []
goes_on = lambda: time.monotonic() < end and not spoiled


def pay(session, number):
    if failed(answer := run(session, f"BEGIN; CALL pay({number}); COMMIT")):
        run(session, "ROLLBACK")
    return answer


def client(number):
    while goes_on():
        session = wait(cluster.connect)
        if pay(session, number) == 1213 and 1146 in [pay(session, number) for _ in range(3)]:
            spoiled.append(session)


clients, changes = [threading.Thread(target=client, args=[number]) for number in range(8)], 0
for it in clients:
    it.start()
while goes_on():
    table, changes = "other" if CONTROL else "account", changes + 1
    cluster.ask(f"CREATE INDEX i ON {table} (n)" if changes % 2 else f"DROP INDEX i ON {table}")
    time.sleep(random.uniform(0, 0.03))
for it in clients:
    it.join()
time.sleep(3)
later = [[pay(session, 0) for _ in range(3)] for session in spoiled]
verdict(
    spoiled,
    f"after {changes} changes, {len(spoiled)} connections got 1146 for `mirror`; their calls 3 s later: {later}",
)
