"""`mydumper --lock-all-tables` succeeds at a MariaDB replica without a word, and its dump has parts of transfers.

That is its only consistent mode for a configured user, who cannot have `RELOAD`. It locks the tables in one session, takes a snapshot
in each of the others, and unlocks. At a replica those snapshots wait for commits that the lock holds up, until the member closes the
locking session. The tool does not notice that.

Expected: each dump adds up, or the tool fails. With `readers` it uses the readers' port, and with `control` the primary.
It needs Debian's `mydumper`. It is played on request.

More cases: readers
"""

import contextlib
import glob
import random
import re
import shutil
import sys
import threading

from lib import CONTROL, PORT, WORK, Cluster, SetupFailed, command, must, need, read, verdict, wait_for

need(shutil.which("mydumper"), "mydumper is not installed")
cluster = Cluster().create("--lease", "3s")
for it in range(6):
    cluster.sql(f"CREATE TABLE t{it} (id INT PRIMARY KEY, balance BIGINT)", f"INSERT t{it} VALUES (1, 0)")
member = 0 if CONTROL else 10 if "readers" in sys.argv else cluster.roles()[1][0]
wait_for("a healthy cluster", lambda: cluster.status()["health"] == "healthy")


def transfer():
    with contextlib.suppress(SetupFailed), cluster.connect() as session:
        while True:
            one, other = sorted(random.sample(range(6), 2))
            amount = random.randint(1, 1000)
            add = "UPDATE t{} SET balance = balance + {}".format
            must(session, f"BEGIN; {add(one, amount)}; {add(other, -amount)}; COMMIT")


threading.Thread(target=transfer, daemon=True).start()
for attempt in range(1, 13):
    login = ["-h", "127.0.0.1", "-P", PORT + member, "-u", "u", "-p", "p"]
    status, said = command("mydumper", *login, "-B", "d", "-o", f"dump{attempt}", "--lock-all-tables")
    balances = re.findall(r"\(1,(-?\d+)\)", "".join(map(read, glob.glob(f"{WORK}/dump{attempt}/*.sql"))))
    if status == 0 and len(balances) == 6 and (total := sum(map(int, balances))):
        verdict(True, f"dump {attempt} exits with 0 and says {said!r}, and its balances add up to {total}, not 0")
verdict(False, "each dump has added up, or failed")
