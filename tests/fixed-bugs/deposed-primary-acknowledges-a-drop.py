"""A deposed MariaDB primary says OK to `DROP TRIGGER IF EXISTS`, and the trigger stays.

The primary is frozen and replaced, and its successor makes a table and a trigger. Sessions of the former primary then drop
the trigger, and make a view of the table. Its store wakes up half a second before its log node.

Expected: 1290 or a closed connection.
Happens: the drop gets OK, and the trigger goes on firing. The view gets 1146. The control freezes nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

STATEMENTS = ["DROP TRIGGER IF EXISTS fee", "CREATE VIEW shown AS SELECT * FROM fresh"]
cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
primary, others = cluster.roles()
sessions = [cluster.connect(primary) for _ in STATEMENTS]
frozen = [] if CONTROL else [f"m{primary}/store", f"m{primary}/log"]
for name in frozen:
    cluster.send(name, signal.SIGSTOP)
if frozen:
    primary = wait_for("a successor", lambda: next((it for it in others if cluster.role(it) == "primary"), None))
cluster.sql(
    "CREATE TABLE fresh (id INT PRIMARY KEY)",
    "CREATE TRIGGER fee BEFORE UPDATE ON account FOR EACH ROW SET NEW.balance = NEW.balance - 1",
    member=primary,
)
answers = ThreadPoolExecutor().map(run, sessions, STATEMENTS)
for name in frozen:
    time.sleep(0.5)
    cluster.send(name, signal.SIGCONT)
drop, view = answers
left = [it[0] for it in cluster.sql("SHOW TRIGGERS", member=primary)]
verdict(
    not failed(drop) and left or view == 1146,
    f"the drop got {drop or 'OK'} and left {left}; the view got {view or 'OK'}",
)
