"""Where Synod does not run as root, PostgreSQL cannot read the member's `tls/ca.pem`, which is no secret.

The options file names it as `ssl_ca_file`. Expected: the cluster starts. The bug: the server stops with "Permission denied".
The control names a copy of that file in a folder of its own.
"""

import os
import shutil

from lib import CONTROL, PORT, SYNOD, WORK, command, need, succeed, verdict
from pgkit import Pg, as_options

cluster = Pg()
settings = as_options(cluster.settings())
os.chmod(WORK, 0o777)
# That account may be unable to enter the build's folder.
binary = shutil.copy(SYNOD, WORK)
beside = [os.path.join(os.path.dirname(SYNOD), it, "libsynod_postgres_library.so") for it in ("deps", ".")]
shutil.copy(next(filter(os.path.exists, beside)), WORK)
layout = ("--port", PORT, "--engine=postgres", "--members=1", "--database=d", *cluster.LOGIN, *settings)
succeed(command(binary, "up", "--no-start", "--dir", cluster.dir, *layout, user="postgres"))
certificate = f"{cluster.dir}/m1/tls/ca.pem"
if CONTROL:
    os.mkdir(f"{WORK}/public")
    certificate = shutil.copyfile(certificate, f"{WORK}/public/ca.pem")
cluster.settings(f"ssl_ca_file = '{certificate}'")
status, said = command(binary, "up", "--dir", cluster.dir, user="postgres")
need(not status or "could not load root certificate" in said, said)
verdict(status, said[-200:])
