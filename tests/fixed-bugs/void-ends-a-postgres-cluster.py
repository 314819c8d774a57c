"""On PostgreSQL, `synod dispute void` is accepted, and no member ever serves again.

Steps: both replicas' stores die before a record, as if they crashed on it, and more payments are acknowledged.
`synod dispute show` advises `--without-dispute`, as the runbook does. Void that record, and start the two stores.
Two of three stores have not applied it, which is the case that the runbook calls safe.

Expected: the command refuses and changes nothing, or writes resume and the later payments are there.
Seen: it succeeds. Each replica exits at every start with "PostgreSQL cannot pass over WAL", and the primary's rows are
condemned. A void is final, so the cluster stays down.

With `control` the record is only shown.
"""

import signal

from bythebook import Ledger
from lib import CONTROL, need, verdict, wait

cluster = Ledger("ledger").init("postgres")
cluster.sql("CREATE TABLE other (id int)")
replicas = cluster.replicas()
cluster.stop(*replicas, parts=["store"], number=signal.SIGKILL)
position = cluster.commit("INSERT INTO other VALUES (1)")
cluster.sql("INSERT INTO paid VALUES (1)")
need("--without-dispute" in (shown := cluster.synod("dispute", "show", position)) or "PostgreSQL" in shown, shown)
voided = (
    not CONTROL
    and cluster.command("dispute", "void", position, "--with-dependents", "--without-dispute", "--yes")[0] == 0
)
cluster.start(*replicas)
serves = wait(lambda: cluster.pay() is True and cluster.sql("SELECT 1 FROM paid WHERE id = 1"), 45)
last = [line for line in cluster.output(replicas[0]).splitlines() if " ERROR " in line][-1:]
verdict(not serves, f"voided: {voided}; {'writes go on' if serves else 'nothing is served after 45 s'}; {last}")
