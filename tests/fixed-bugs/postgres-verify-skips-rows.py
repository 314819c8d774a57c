"""On PostgreSQL, `synod verify` says that the stores hold the same rows, while one member serves another value.

Steps: a column with `STORAGE MAIN` holds a document of 3,000 bytes, which so stays in its row. Failing memory changes an amount
in it on one replica. With the case `closed` the value is short, and its database has `ALLOW_CONNECTIONS false` during the command.

Expected: it "compares every row", and so fails. Seen: it passes, and says nothing of what it left out.

With `control` the document has 1,000 bytes, and the database stays open.

More cases: closed
"""

import contextlib
import os
import re
import sys

from bythebook import Ledger
from lib import CONTROL, need, one_line, read, verdict, wait_for

is_closed = "closed" in sys.argv and not CONTROL
cluster = Ledger("ledger").init("postgres", "--set", "store.compare_interval=0s")
filler = os.urandom(500 if CONTROL or is_closed else 1500).hex()
cluster.sql("CREATE TABLE invoice (id int PRIMARY KEY, body text)", "ALTER TABLE invoice ALTER body SET STORAGE MAIN")
cluster.sql(f"INSERT INTO invoice VALUES (1, 'amount=100;{filler}')")
replica = cluster.replicas()[0]
amounts = lambda: [cluster.sql("SELECT left(body, 10) FROM invoice", member=member)[0][0] for member in cluster.members]
wait_for("the row", lambda: all(cluster.sql("SELECT 1 FROM invoice", member=member) for member in cluster.members))
with cluster.connect(replica) as session:
    pid = session.execute("SELECT pg_backend_pid()").fetchone()[0]
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in filter(lambda it: " rw-s " in it, read(f"/proc/{pid}/maps").splitlines()):
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            with contextlib.suppress(OSError):
                memory.seek(start)
                for found in re.finditer(b"amount=100;", memory.read(end - start)):
                    memory.seek(start + found.start())
                    memory.write(b"amount=900;")
need(len(set(seen := amounts())) == 2, "the members do not differ")
if is_closed:
    cluster.sql("ALTER DATABASE d ALLOW_CONNECTIONS false", database="postgres")
status, said = cluster.command("verify")
verdict(status == 0, f"the members have {seen}; verify: {one_line(said)}")
