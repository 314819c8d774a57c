"""A member whose key file has no certificate for SQL, as those of 97bbc832, serves clients that verify it. `synod cert renew`
then takes the member's key from the running server.

Expected: those clients log in throughout, and afterwards the server has no block of the member's key or handshake secret.
"""

import re

from lib import read, verdict, wait_for, write
from postgres import Postgres

BLOCK = r"(?s)-----BEGIN {0}-----\n(.*?)-----END {0}-----\n".format

cluster = Postgres().create("--lease", "3s", members=1)
key_file = f"{cluster.dir}/m1/tls/key.pem"
login = dict(member=1, sslmode="verify-full", sslrootcert=f"{cluster.dir}/m1/tls/ca.pem", **cluster.superuser())
servers_key = lambda: cluster.sql("SELECT pg_read_file(current_setting('ssl_key_file'))", **login)[0][0]

cluster.must("down")
write(key_file, re.sub(BLOCK("SYNOD SQL [A-Z ]+"), "", read(key_file)))
cluster.up()
before = servers_key()
cluster.must("cert", "renew")
wait_for("the reload", lambda: servers_key() != before)
cluster.must("cert", "revoke", 1)
secrets = {it: re.search(BLOCK(it), read(key_file))[1] for it in ("PRIVATE KEY", "SYNOD HANDSHAKE SECRET")}
held = [name for name, secret in secrets.items() if secret in servers_key()]
verdict(held, f"of the member's secrets, the server has {held}")
