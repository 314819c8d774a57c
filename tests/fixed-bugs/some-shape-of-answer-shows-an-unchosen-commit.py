"""On MariaDB, no shape of statement tells of a commit that the log never chooses, but for the count of a client's own write.

The primary's log node is frozen while a commit raises every counter from 100 to 5000. Each session has a counter of its own, and asks
for no confirmation, which would hide a mistake of the gate.

Expected: no answer has 5000 as a value, in an error or as an insert ID. The control rolls back in place of that commit.
"""

import re

from lib import *
from shapes import OTHER, ask_all, ready
from wire import Wire

OWN = "WHERE id = CONNECTION_ID()"
DRAW = f"UPDATE t SET n = LAST_INSERT_ID(n) + 1 {OWN}"
STATEMENTS = [
    f"SELECT n FROM t {OWN}",
    f"SELECT n FROM t {OWN} FOR UPDATE",
    f"DELETE FROM t {OWN} RETURNING n",
    DRAW,
    f"{DRAW}; DO 0",
    f"BEGIN; {DRAW}; COMMIT",
    "INSERT t VALUES (CONNECTION_ID(), 0) ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(n) + 1",
    f"INSERT numbered SELECT n, id FROM t {OWN}",
    "CALL draw()",
    "CALL complain()",
]
cluster = Cluster().create("--lease", "10s")
cluster.sql(
    f"{OTHER}; CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t SELECT seq, 100 FROM seq_1_to_4000",
    "CREATE TABLE numbered (n INT AUTO_INCREMENT, id INT, PRIMARY KEY (n, id))",
    f"CREATE PROCEDURE draw() EXECUTE IMMEDIATE '{DRAW}'",
    f"CREATE PROCEDURE complain() BEGIN SELECT n INTO @n FROM t {OWN}; SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = @n; END",
)
old, others = cluster.roles()
shapes = ready(cluster.port + old, STATEMENTS, [f"SET wsrep_sync_wait = 0; {it}" for it in ("DO 0", "BEGIN")])
payer, witness = Wire(cluster.port + old), Wire(cluster.port + old)
payer.query("BEGIN; UPDATE t SET n = 5000")
witness.query("BEGIN")
cluster.send(f"m{old}/log", signal.SIGSTOP)
payer.send(b"\3ROLLBACK" if CONTROL else b"\3COMMIT")
count = witness.query("UPDATE t SET n = 0 WHERE id = 4000")
need(count[0][:2] == ("ok", 1), f"a write in an open transaction got {count}")
answers = dict(ask_all(shapes))
cluster.crash(old)
[(n,)] = wait_for("a read", lambda: cluster.sql("SELECT MAX(n) FROM t", member=others[0]))
need(n == 100, "the commit was chosen")
wrong = [(name, answer) for name, answer in answers.items() if re.search(r"[' ]5000[',]", str(answer))]
verdict(wrong, f"{len(wrong)} of {len(answers)} shapes told of it: {wrong[:3]}")
