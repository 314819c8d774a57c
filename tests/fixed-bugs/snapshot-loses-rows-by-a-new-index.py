"""On MariaDB, a snapshot that is taken while an ordinary index is built misses rows when it later reads by that index.

Payments move money between 300,000 accounts while `ALTER TABLE account ADD INDEX` is built, on stored columns that keep their types.
A reader on each member takes its snapshot during the build, and sums the accounts after it. The server picks the new index by itself.

Expected: all accounts and all the money, or error 1412.
What happens: accounts are missing, with no error. With `control` no index is built.
"""

import itertools
import threading
import time

from lib import CONTROL, Cluster, failed, must, need, run, verdict

ACCOUNTS = 300_000
cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT, name CHAR(100), note CHAR(100))")
cluster.sql(
    *(
        f"INSERT INTO account SELECT seq, 100, SHA(seq), '' FROM seq_{n + 1}_to_{n + 20000}"
        for n in range(0, ACCOUNTS, 20000)
    )
)
primary, _ = cluster.roles()
for member in cluster.members:
    cluster.catch_up(member)
answers, statement = [], "DO SLEEP(3)" if CONTROL else "ALTER TABLE account ADD INDEX (name, balance)"
change = threading.Thread(target=lambda: answers.append(cluster.ask(statement, timeout=120)))
change.start()
payer, readers = cluster.connect(), []
for n in itertools.takewhile(lambda _: change.is_alive(), itertools.count(1)):
    if n % 5 == 0 and len(readers) < 60:
        for member in cluster.members:
            readers.append((member, cluster.connect(member)))
            must(readers[-1][1], "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    run(payer, f"UPDATE account SET balance = balance + IF(id % 2, 5, -5) WHERE id IN ({2 * n}, {2 * n + 1})")
    time.sleep(0.02)
change.join()
need(not failed(answers[0]) and readers, f"the change gave {answers}, beside {len(readers)} snapshots")
for member in cluster.members:
    cluster.catch_up(member)

wrong, counts = {}, dict(right=0, refused=0, wrong=0)
for member, session in readers:
    found = run(session, "SELECT COUNT(*), CAST(SUM(balance) AS INT) FROM account")
    kind = "refused" if failed(found) else "right" if found[0] == (ACCOUNTS, 100 * ACCOUNTS) else "wrong"
    counts[kind] += 1
    if kind == "wrong":
        wrong.setdefault(member, found[0])
verdict(
    wrong,
    f"of {ACCOUNTS} accounts with {100 * ACCOUNTS} in all, snapshots showed {wrong or 'all'}; {counts}; member {primary} is the primary",
)
