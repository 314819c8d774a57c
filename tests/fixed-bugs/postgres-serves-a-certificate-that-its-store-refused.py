"""On SIGHUP, PostgreSQL takes certificate files that its store has just refused, and clients are locked out.

Steps: deploy the wrong `tls` folder to the primary, here that of another cluster, and reload as deploy.md says.
With the case `expired` it is the member's own, but has expired. The case `mariadb` shows the other engine.

Expected: "A process that cannot use the new files says why, and keeps the old ones."
Seen: the store says "keeping the certificates in use", `cert status` shows the old one and status is healthy, but the server
shows the refused one. No client that verifies the server can log in.

With `control` the files are a true renewal.

More cases: expired, mariadb
"""

import shutil
import sys
import time

from bythebook import Ledger
from lib import CONTROL, PORT, need, verdict

cluster = Ledger("ledger").init("mariadb" if "mariadb" in sys.argv else "postgres")
primary = cluster.primary()
need(cluster.pay(**cluster.verifying()) is True, "no verified login to begin with")
if CONTROL or "expired" in sys.argv:
    cluster.must("cert", "renew", primary, "--valid-for", "365d" if CONTROL else "1s")
    time.sleep(3)
else:
    other = Ledger("other", PORT + 50).init("rowstore", start=False)
    shutil.copytree(f"{other.dir}/m{primary}/tls", f"{cluster.dir}/m{primary}/tls", dirs_exist_ok=True)
cluster.deploy_certificates(primary)
time.sleep(4)
pays = cluster.pays_within(15, **cluster.verifying())
kept = "keeping the certificates in use" in cluster.output(primary)
verdict(
    not pays,
    f"the store keeps the old files: {kept}; status: {cluster.status()['health']}; a payment: {cluster.pay(**cluster.verifying())}",
)
