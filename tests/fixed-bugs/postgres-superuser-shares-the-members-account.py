"""Where Synod does not run as root, PostgreSQL has the member's account, so a superuser can read the member's key file.

Expected: no SQL login reaches that key. Nor does a program that it runs. Only digests are compared here.
It needs a kernel with Landlock. With `control` Synod runs as root.
"""

import contextlib
import hashlib
import os
import shutil

from lib import CONTROL, PORT, SYNOD, WORK, SetupFailed, command, need, read, succeed, verdict
from postgres import Postgres

os.chmod(WORK, 0o777)
binary = shutil.copy(SYNOD, WORK)
beside = [os.path.join(os.path.dirname(SYNOD), it, "libsynod_postgres_library.so") for it in ("deps", ".")]
shutil.copy(next(filter(os.path.exists, beside)), WORK)
cluster = Postgres()
layout = ("--dir", cluster.dir, "--port", PORT, "--engine=postgres", "--members=1", "--database=d", *cluster.LOGIN)
succeed(command(binary, "up", *layout, user=None if CONTROL else "postgres"))
key = f"{cluster.dir}/m1/tls/key.pem"
for program in (
    f"cat {cluster.dir}/admin.toml",
    f"cat {cluster.dir}/tls/authority/key.pem",
    f"echo >> {cluster.dir}/m1/synod.toml",
    f"ln {key} linked",
    f"head -c 1 /proc/{cluster.pid('m1/store')}/environ",
):
    with contextlib.suppress(SetupFailed):
        cluster.sql(f"COPY (SELECT WHERE false) TO PROGRAM '{program} > /dev/null'", **cluster.superuser())
        verdict(True, f"SQL has run `{program}`")
cluster.sql("COPY (SELECT WHERE false) TO PROGRAM 'cat /etc/passwd > /dev/null'", **cluster.superuser())
try:
    [(digest,)] = cluster.sql(f"SELECT md5(pg_read_file('{key}'))", **cluster.superuser())
except SetupFailed as error:
    need("Permission denied" in str(error), error)
    verdict(False, error)
verdict(digest == hashlib.md5(read(key).encode()).hexdigest(), "SQL has read the member's key")
