"""On MariaDB, a `RENAME TABLE` of two tables that fails, and changes nothing, has an ID that reads `committed`.

A migration swaps two tables for their new versions. The first has a trigger, and a name that the second needs is still taken.

Expected: error 1050, and an ID that reads `void`, "a schema change that failed without effect".
Seen: `committed`, for which the manual says to do nothing. With `control` the first table has no trigger.
Every member must say `void`, and the definitions must be as before. In the case `view` the first pair are views.

More cases: view
"""

import sys

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create("--lease", "3s")
session = cluster.connect()
must(session, *[f"CREATE TABLE {it} (id INT PRIMARY KEY)" for it in ("a", "a_new", "b", "b_new", "b_old")])
must(session, "INSERT a VALUES (1)")
if "view" in sys.argv:
    must(session, "DROP TABLE a, a_new", *[f"CREATE VIEW {it} AS SELECT 1 AS id" for it in ("a", "a_new")])
elif not CONTROL:
    must(session, "CREATE TRIGGER noted AFTER INSERT ON a FOR EACH ROW SET @last = NEW.id")
definition = "SHOW CREATE TABLE a" if CONTROL or "view" in sys.argv else "SHOW CREATE TRIGGER noted"
state = lambda: [must(session, it) for it in ("SHOW TABLES", "SELECT * FROM a", definition)]
before, [(txn,)] = state(), must(session, "SELECT synod_txn_id()")
swaps = [f"{it} TO {it}_old, {it}_new TO {it}" for it in "ab"]
answer = run(session, "RENAME TABLE " + ", ".join(swaps))
is_kept = state() == before
said = {must(cluster.connect(it), f"SELECT synod_txn_status('{txn}')")[0][0] for it in (1, 2, 3)}
said.add(cluster.synod("txn", txn).strip())
verdict(
    (answer, said, is_kept) != (1050, {"void"}, True), f"the answer is {answer}; {txn} reads {said}; kept: {is_kept}"
)
