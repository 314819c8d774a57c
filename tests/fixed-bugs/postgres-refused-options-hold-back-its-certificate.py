"""While its options file is refused, PostgreSQL gets no new certificate, though its store reports the new one.

Steps: add a relative `include_if_exists` to the options files of a running cluster, and reload. The stores warn, and keep their
settings. Then replace the authority by the manual's three steps.
Expected: a step refuses, or clients that verify the server go on.
Seen: all steps succeed and status says healthy, but the servers still show the dropped authority's certificates.

With `switchover` a planned switchover follows the reload instead.
Expected: the former primary serves as a replica, with the settings that it has kept. Seen: its store exits at every start.

With `control` the include has an absolute path.

More cases: switchover
"""

import sys

from bythebook import Ledger
from lib import CONTROL, need, read, verdict, wait, wait_for, write

cluster = Ledger("ledger").init("postgres", start=False)
for member in cluster.members:
    write(f"{cluster.dir}/m{member}/own.conf", "work_mem = '5MB'\n")
    write(cluster.config(member), read(cluster.config(member)) + '\n[postgres]\noptions_file = "own.conf"\n')
cluster.deploy_all()
need(cluster.pays_within(20, **cluster.verifying()), "no client can verify the server to begin with")
for member in cluster.members:
    folder = f"{cluster.home(member)}/" if CONTROL else ""
    write(f"{cluster.home(member)}/own.conf", f"work_mem = '5MB'\ninclude_if_exists '{folder}local.conf'\n")
    cluster.reload(member)
wait_for("the reload", lambda: all("local.conf" in cluster.output(it) for it in cluster.members))

if "switchover" in sys.argv:
    cluster.must("switchover")
    is_well = lambda: all(cluster.sql("SELECT 1", member=it) for it in cluster.members)
    verdict(not wait(is_well, 40), cluster.synod("status").splitlines()[0])
for step in ("new-authority", "renew", "drop-authority"):
    status, said = cluster.command("cert", step)
    if status:
        verdict(False, f"`cert {step}` refuses: {said}")
    cluster.deploy_certificates()
pays = cluster.pays_within(10, **cluster.verifying())
verdict(not pays, f"status says {cluster.status()['health']}, and a payment gives {cluster.pay(**cluster.verifying())}")
