"""A MariaDB member that is starting or being rebuilt says that the database does not exist (1049), and gives bytes for
text. It should say 1040.

It depends on timing.
"""

import collections
import threading
import time

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create()
txn = cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY)",
    "BEGIN; INSERT INTO t SELECT seq FROM seq_1_to_200000; SELECT synod_txn_id(); COMMIT",
)[0][0]
member, seen, done = cluster.replicas()[0], collections.Counter(), threading.Event()
RIGHT = {
    "SELECT synod_role()": ["replica", "recovering"],
    f"SELECT synod_txn_status('{txn}')": ["committed", "pending"],
    "SET wsrep_sync_wait = 0; SELECT COUNT(*) FROM d.t": [200000],
    "SHOW DATABASES LIKE 'd'": ["d"],
}


def keep_asking(database, sql):
    while not done.wait(0.002):
        answer = cluster.ask(sql, member, database=database)
        if answer not in (1040, 1205, 2003, 2006, 2013) and answer not in [((it,),) for it in RIGHT[sql]]:
            seen[f"{'connecting to d' if answer == 1049 else sql} gave {answer}"] += 1


time.sleep(3)
if not CONTROL:
    cluster.lose_rows(member)
for question in [("d", "SELECT synod_role()")] + [(None, sql) for sql in RIGHT]:
    threading.Thread(target=keep_asking, args=question, daemon=True).start()
cluster.up().must("member", "wait", member)
done.set()
verdict(seen, dict(seen) or "every answer was right, or a refusal")
