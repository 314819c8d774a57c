"""PostgreSQL's options include a file by `include_if_exists`. It exists, but only root can read it, so its setting is dropped.

Expected: the setting holds, or the store refuses to start. In the control everybody can read the file.
"""

import os

from lib import CONTROL, WORK, verdict, write
from pgmember import Members

write(path := f"{WORK}/more.conf", "default_transaction_isolation = serializable\n")
os.chmod(path, 0o644 if CONTROL else 0o600)
cluster = Members().create(members=1, conf=f"include_if_exists '{path}'")
[(level,)] = cluster.sql("SHOW transaction_isolation")
verdict(level != "serializable", f"a session runs at {level}, and status says {cluster.status()['health']}")
