"""While some MariaDB members run 4d1d0fb, `synod verify` says that the stores differ, in the account of the machine's
owner.

Later builds spell out fields of that account which are at their defaults. This script takes them out on one member, so
that it needs no such build.
"""

import getpass

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create()
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1)")
if not CONTROL:
    without = "JSON_REMOVE(Priv, '$.account_locked', '$.ssl_type', '$.ssl_cipher', '$.x509_issuer', '$.x509_subject')"
    cluster.plant(3, f"UPDATE mysql.global_priv SET Priv = {without} WHERE User = '{getpass.getuser()}'")
status, said = cluster.command("verify")
verdict(status, f"verify exits with {status}: {said}")
