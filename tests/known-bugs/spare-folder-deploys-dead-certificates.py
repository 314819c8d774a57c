"""The manual's steps for a leaked key, in an older copy of the cluster's folder, lock the other members out.

Steps: lay a cluster out and copy the operator's folder. In the original, renew and deploy all certificates, and revoke the
members' former ones. That folder is lost, and member 2's key leaks. In the copy, renew member 2, deploy it, and revoke it. Then
"deploy after every revocation", as the manual and the command say, and later restart the other members one at a time.
Expected: writes go on, or a command refuses or warns of the copy's other certificates.
Seen: all commands succeed. Members 1 and 3 take up the copy's revoked certificates, and the cluster loses its majority.

With `expired` the former certificates have run out instead. Status then stays healthy until the restarts.
With `control` the copy is made after the renewal.
It is played on request.

More cases: expired
"""

import shutil
import sys
import time

from bythebook import Ledger
from lib import CONTROL, WORK, verdict

cluster = Ledger("ledger").init("rowstore")
if "expired" in sys.argv:
    cluster.must("cert", "renew", 1, 2, 3, "--valid-for", "10s")
    cluster.deploy_certificates()
shutil.copytree(cluster.dir, f"{WORK}/spare")
cluster.must("cert", "renew")
cluster.deploy_certificates()
if "expired" in sys.argv:
    time.sleep(11)
else:
    cluster.must("cert", "revoke", 1, 2, 3)
    cluster.deploy_certificates()
if not CONTROL:
    shutil.rmtree(cluster.dir)
    shutil.move(f"{WORK}/spare", cluster.dir)

for step in ("renew", "revoke"):
    status, said = cluster.command("cert", step, 2)
    if status or "member 1" in said:
        verdict(False, f"`cert {step}` says: {said}")
    cluster.deploy_certificates(2)
cluster.deploy_certificates()
for member in (1, 3):
    cluster.stop(member)
    cluster.start(member)
    time.sleep(5)
verdict(not cluster.pays_within(20), cluster.synod("status"))
