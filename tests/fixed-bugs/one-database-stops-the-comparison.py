"""An ordinary user makes a database of their own, and gives it a default that fails at login. `synod verify` must still compare the members.

The store logs in to each database as a client does, so it fails there on every try, and no comparison ends. With the case `name`, the
database is `SQL_ASCII` and has a table whose name is in Latin-1. The control's database is a plain one.

More cases: name
"""

import sys

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE DATABASE own TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'")
if not CONTROL and "name" in sys.argv:
    cluster.ask(b'CREATE TABLE "caf\xe9" AS SELECT 1', dbname="own")
elif not CONTROL:
    cluster.ask("ALTER DATABASE own SET local_preload_libraries = 'missing'")
said = cluster.synod("verify")
verdict("hold the same" not in said, said)
