"""`mariadb-dump --single-transaction --routines` at a replica fails at its very end, if that replica has fallen 5 s behind.

The dump is held up in its first table by a full pipe. The replica's log node is then frozen, and the dump goes on.

Expected: "definitions are read without [a majority] too" (using/mariadb.md). Seen: 1205 for `SHOW FUNCTION STATUS`.
The case `events` says `--events`. The control freezes nothing.

More cases: events
"""

import signal
import subprocess
import sys

from lib import CONTROL, Cluster, need, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(
    "CREATE TABLE a (id INT PRIMARY KEY, body TEXT); INSERT INTO a SELECT seq, REPEAT('x', 500) FROM seq_1_to_4000"
)
cluster.sql(
    "CREATE PROCEDURE p() DO 0",
    "CREATE FUNCTION f() RETURNS INT RETURN 1",
    "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DO 0",
)
replica = cluster.roles()[1][0]
where = ["--no-defaults", "-h127.0.0.1", f"-P{cluster.port + replica}", "-uu", "-pp"]
what = ["--single-transaction", "--events" if "events" in sys.argv else "--routines", "d"]
dump = subprocess.Popen(["mariadb-dump", *where, *what], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
need(any(line.startswith("INSERT") for line in dump.stdout), "the dump has no rows")
cluster.send(f"m{replica}/log", signal.SIGCONT if CONTROL else signal.SIGSTOP)
rest, said = dump.communicate(timeout=90)
is_whole = all(it in rest for it in (["EVENT `e`"] if "events" in sys.argv else ["PROCEDURE `p`", "FUNCTION `f`"]))
verdict(dump.returncode or not is_whole, f"the dump has ended with {dump.returncode}: {said}")
