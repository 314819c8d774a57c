"""After the result of an `ALTER TABLE` is voided, a later row is applied to the old definition with another value.

Steps, on MariaDB: one row is wrong on the primary, so `ALTER TABLE card MODIFY cap INT NULL, ADD UNIQUE (ref)` succeeds there
alone. Before the replicas report that, a card with no cap (NULL) is acknowledged. The operator voids the disputed result without
`--with-dependents`. The command allows that, since members are to stop at each row that was written for other columns.

Expected: the row keeps its value, or is voided, or stops the members again, or the command refuses.

With `control` the operator trusts the primary instead. The other cases change the type, or a generated column.

More cases: uuid, generated
"""

import re
import sys

from lib import CONTROL, one_line, verdict, wait_for, with_probe

CASES = {
    "null": ("INT NOT NULL DEFAULT 9", "MODIFY cap INT NULL", "NULL"),
    "uuid": ("INET6", "DROP cap, ADD cap UUID", "'123e4567-e89b-12d3-a456-426614174000'"),
    "generated": ("INT AS (id * 2) VIRTUAL", "DROP cap, ADD cap INT", "500"),
}
before, change, value = CASES[next((it for it in sys.argv[3:] if it in CASES), "null")]
cluster = with_probe()
cluster.sql(
    f"CREATE TABLE card (id INT PRIMARY KEY, ref INT, cap {before})", "INSERT INTO card (id, ref) VALUES (1, 1), (2, 1)"
)
cluster.rest()
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE card SET ref = 2 WHERE id = 2")
READ = "SELECT cap FROM card WHERE id = 3"
with cluster.lagging(replicas):
    cluster.sql(f"ALTER TABLE card {change}, ADD UNIQUE (ref)")
    _, ((txn,),), _, _, written = cluster.script(
        "BEGIN", "SELECT synod_txn_id()", f"INSERT INTO card VALUES (3, 3, {value})", "COMMIT", READ
    )
txn = txn.decode() if isinstance(txn, bytes) else txn
dispute = wait_for("the dispute", lambda: [it for it in cluster.status()["disputes"] if len(it["stopped"]) == 2])[0]
ruling = ["trust", "--member", primary] if CONTROL else ["void"]
words = ("dispute", *ruling, dispute["mismatch"]["position"], "--yes")
ended = wait_for("the ruling", lambda: re.search("is void|is trusted|repeat with --with-dep", cluster.synod(*words)))
if "repeat" in ended[0]:
    verdict(False, "the command demands --with-dependents")
if not cluster.settle(45):
    verdict(not cluster.status()["disputes"], "writes do not resume: " + cluster.synod("status"))
held = [cluster.ask(READ, member) for member in cluster.members]
outcome = cluster.synod("txn", txn)
verdict(
    outcome.startswith("committed") and held != [written] * 3,
    f"{written} reads {outcome}, and the members hold {held}; verify: {one_line(cluster.synod('verify'))}",
)
