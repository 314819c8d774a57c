"""The default SQL user of a PostgreSQL cluster can read the key with which its member speaks to the log.

Expected: no SQL login reaches that key, as on MariaDB.
Seen: the file that `ssl_key_file` names has the bytes of `mN/tls/key.pem`. Only digests are compared here.
In the control the user is no superuser, as with `--password`.
"""

import contextlib
import hashlib
import os

from lib import CONTROL, PORT, WORK, SetupFailed, read, verdict
from postgres import Postgres

cluster = Postgres()
if CONTROL:
    cluster.create("--lease", "3s")
    login = {}
else:
    os.chmod(WORK, 0o755)
    cluster.must("up", "--engine=postgres", "--port", PORT, "--database=d", "--lease=3s", "--set=store.memory=128MiB")
    login = dict(user="synod", password=read(f"{cluster.dir}/password").strip())
cluster.sql("SELECT 1", **login)
digest = None
with contextlib.suppress(SetupFailed):
    [(digest,)] = cluster.sql("SELECT md5(pg_read_file(current_setting('ssl_key_file')))", **login)
keys = {hashlib.md5(read(f"{cluster.dir}/m{it}/tls/key.pem").encode()).hexdigest(): it for it in cluster.members}
verdict(
    digest in keys, f"SQL has read the key of member {keys[digest]}" if digest in keys else "SQL reads no member's key"
)
