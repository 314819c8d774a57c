"""A setting that protects against lost updates is accepted, and then is not in force. Status says healthy.

`include` (the default), on PostgreSQL: the options file has `include_if_exists` of a file beside it. Seen: that file is not read.
`mode`, on MariaDB: the options file has mode 777, as after a copy from a Windows disk. Seen: the store serves without it.

Expected: the setting holds, or is refused and holds once the refusal's advice is followed.
With `control` it is in a plain options file.

More cases: mode
"""

import os
import sys

from bythebook import Ledger
from lib import CONTROL, read, verdict, wait_for, write

CASE = "mode" if "mode" in sys.argv else "include"
engine = "mariadb" if CASE == "mode" else "postgres"
line = (
    "[mysqld]\ntransaction_isolation = SERIALIZABLE\n"
    if CASE == "mode"
    else "default_transaction_isolation = serializable\n"
)
cluster = Ledger("ledger").init(engine, start=False)
os.umask(0)
for member in cluster.members:
    folder = f"{cluster.dir}/m{member}"
    write(
        f"{folder}/own.cnf",
        line if CONTROL or CASE == "mode" else "include_if_exists 'more.conf'\n",
    )
    write(f"{folder}/more.conf", line)
    os.chmod(f"{folder}/own.cnf", 0o777 if CASE == "mode" and not CONTROL else 0o600)
    write(cluster.config(member), read(cluster.config(member)) + f'\n[{engine}]\noptions_file = "own.cnf"\n')
for member in cluster.members:
    cluster.deploy(member, create=True)
advice = "run `chmod o-w`" if CASE == "mode" else "needs an absolute path"
is_refused = lambda: all(advice in cluster.output(member) for member in cluster.members)
wait_for("a refusal, or health", lambda: is_refused() or cluster.status()["health"] == "healthy", 90)
if is_refused():
    for member in cluster.members:
        home = cluster.home(member)
        if CASE == "mode":
            os.chmod(f"{home}/own.cnf", 0o775)
        else:
            write(f"{home}/own.new", f"include_if_exists '{home}/more.conf'\n")
            os.rename(f"{home}/own.new", f"{home}/own.cnf")
cluster.deploy_router()
cluster.must("switchover")
level = wait_for(
    "an answer", lambda: cluster.sql("SELECT @@tx_isolation" if CASE == "mode" else "SHOW transaction_isolation")
)[0][0]
cluster.wait_until_healthy()
verdict(level.lower() != "serializable", f"a new session runs at {level}, and status says healthy")
