"""On MariaDB, a member that is killed at the end of `ALTER TABLE ... AUTO_INCREMENT = N` loses that change in silence.

More cases: primary, early
The change is acknowledged, and its ID reads `committed`. A replica is killed just as it has run it, and comes back.
After a switchover to that member, a new invoice is numbered. In `primary` it is the primary that is killed.
In `early` the kill comes just before the new definition is put in place, which the server's recovery then does.

Expected: it gets number 5000.
Before the fix: it gets number 3. `synod verify` passes.
The control kills the replica once it has finished the change.
"""

from lib import *

cluster = with_probe(env=killed_at_the_end("invoice.frm", 1) if "early" in sys.argv else killed_at_the_end())
cluster.sql("CREATE TABLE invoice (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO invoice VALUES (1), (2)")
cluster.rest()
member = cluster.primary() if "primary" in sys.argv else cluster.replicas()[0]
if not CONTROL:
    cluster.arm(member)
((txn,),), _ = cluster.script("SELECT synod_txn_id()", "ALTER TABLE invoice AUTO_INCREMENT = 5000")
if CONTROL:
    cluster.catch_up(member)
    cluster.kill(f"m{member}/store")
wait_for("the crash", lambda: not cluster.is_armed(member) and not cluster.pid(f"m{member}/store"))
need(cluster.revive(), "the member has not come back")
need(cluster.sql(f"SELECT synod_txn_status('{txn}')") == (("committed",),), "the change has not committed")
harm = cluster.harm()
cluster.make_primary(member)
[(number,)] = wait_for("an insert", lambda: cluster.sql("INSERT INTO invoice () VALUES () RETURNING id"))
verdict(number < 5000, f"the next invoice has number {number}; status and verify have found: {harm}")
