"""On MariaDB, the OK of a `CALL` in an open transaction tells of a read of a commit that the log never chooses.

The procedure writes by `EXECUTE IMMEDIATE`, and then selects the account if its balance is over 1000. The primary's log node is frozen.

Expected: a count of 1, an error, or no answer. Happens: 2, though the balance never leaves 100. The control has a plain `INSERT`.
"""

from lib import *
from wire import Wire

cluster = Cluster().create("--lease", "6s")
first = "INSERT note VALUES ()" if CONTROL else "EXECUTE IMMEDIATE 'INSERT note VALUES ()'"
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY)",
    f"CREATE PROCEDURE look() BEGIN {first}; SELECT balance INTO @b FROM account WHERE id = 1 AND balance > 1000 LOCK IN SHARE MODE; END",
)
old, others = cluster.roles()
payer, caller = Wire(PORT + old), Wire(PORT + old, timeout=4)
payer.query("BEGIN; UPDATE account SET balance = 5000 WHERE id = 1")
# Without this, a confirmation for each request would make the call wait for the majority first, and hide the gate's mistake.
caller.query("SET wsrep_sync_wait = 0; BEGIN; SELECT 1 FROM note")
cluster.send(f"m{old}/log", signal.SIGSTOP)
payer.send(b"\3COMMIT")
answer = caller.query("CALL look()")
cluster.crash(old)
[(balance,)] = wait_for("a read", lambda: cluster.sql("SELECT balance FROM account WHERE id = 1", member=others[0]))
need(balance == 100, "the commit was chosen")
verdict(answer[0][:2] == ("ok", 2), f"the balance has never left 100, and the call got {answer}")
