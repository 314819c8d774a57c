"""Where Synod does not run as root, PostgreSQL has the member's account, so a superuser can read the member's key file.

Expected: no SQL login reaches that key. Only digests are compared here. With `control` Synod runs as root.
"""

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
try:
    [(digest,)] = cluster.sql(f"SELECT md5(pg_read_file('{key}'))", **cluster.superuser())
except SetupFailed as error:
    need("Permission denied" in str(error), error)
    verdict(False, error)
verdict(digest == hashlib.md5(read(key).encode()).hexdigest(), "SQL has read the member's key")
