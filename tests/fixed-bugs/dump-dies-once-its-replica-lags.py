"""`mariadb-dump --single-transaction` at a replica fails if that falls behind for 5 s, though it has its snapshot already.

The dump is held up in its first table by a full pipe. The replica's log node is then frozen, and the dump goes on.

Expected: a whole dump, since it needs nothing that is newer than its snapshot.
Happens: it gets 1040 as it chooses its database again. The control freezes nothing.
"""

from lib import *

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    "CREATE TABLE a (id INT PRIMARY KEY, body TEXT); INSERT INTO a SELECT seq, REPEAT('x', 500) FROM seq_1_to_4000",
    "CREATE TABLE b (id INT PRIMARY KEY); INSERT INTO b VALUES (1)",
)
replica = cluster.roles()[1][0]
where = ["--no-defaults", "-h127.0.0.1", f"-P{cluster.port + replica}", "-uu", "-pp"]
pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
dump = subprocess.Popen(["mariadb-dump", *where, "--single-transaction", "d"], **pipes)
need(any(line.startswith("INSERT") for line in dump.stdout), "the dump has no rows")
cluster.send(f"m{replica}/log", signal.SIGCONT if CONTROL else signal.SIGSTOP)
_, said = dump.communicate(timeout=90)
verdict(dump.returncode, f"the dump has ended with {dump.returncode}: {said}")
