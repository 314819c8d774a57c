"""On MariaDB, a snapshot that is taken while a table is rebuilt online lacks every row that was changed in the rest of that rebuild.

Payments move money between 300,000 accounts while `ALTER TABLE account FORCE` is built. A reader on each member takes its snapshot
during the build, and sums the accounts after it, as a dump with --single-transaction or a long report does.

Expected: all accounts and all the money, or error 1412 as for a snapshot from before the build. "Every snapshot is the state at one
position of the log, so a SUM or a dump under load adds up."
What happens: accounts are missing, with no error. A stock server does the same. With `control` the table is not rebuilt.
"""

import itertools
import threading
import time

from lib import CONTROL, Cluster, failed, must, need, run, verdict

ACCOUNTS = 300_000
cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT, name CHAR(100), KEY (name))")
cluster.sql(
    *(
        f"INSERT INTO account SELECT seq, 100, SHA(seq) FROM seq_{n + 1}_to_{n + 20000}"
        for n in range(0, ACCOUNTS, 20000)
    )
)
primary, _ = cluster.roles()
for member in cluster.members:
    cluster.catch_up(member)
answers = []
change = threading.Thread(
    target=lambda: answers.append(cluster.ask("DO SLEEP(3)" if CONTROL else "ALTER TABLE account FORCE", timeout=120))
)
change.start()
payer, readers = cluster.connect(), []
for n in itertools.takewhile(lambda _: change.is_alive(), itertools.count(1)):
    if n % 10 == 0 and len(readers) < 30:
        for member in cluster.members:
            readers.append((member, cluster.connect(member)))
            must(readers[-1][1], "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    run(payer, f"UPDATE account SET balance = balance + IF(id % 2, 5, -5) WHERE id IN ({2 * n}, {2 * n + 1})")
    time.sleep(0.02)
change.join()
need(not failed(answers[0]) and readers, f"the change gave {answers}, beside {len(readers)} snapshots")
for member in cluster.members:
    cluster.catch_up(member)

wrong = {}
for member, session in readers:
    found = run(session, "SELECT COUNT(*), CAST(SUM(balance) AS INT) FROM account")
    if not failed(found) and found[0] != (ACCOUNTS, 100 * ACCOUNTS):
        wrong.setdefault(member, found[0])
verdict(
    wrong,
    f"of {ACCOUNTS} accounts with {100 * ACCOUNTS} in all, snapshots showed {wrong or 'all'}; member {primary} is the primary",
)
