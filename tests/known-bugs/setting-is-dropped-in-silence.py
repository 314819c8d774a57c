"""A setting that protects against lost updates is accepted, and then is not in force. Status says healthy.

`include` (the default), on PostgreSQL: the options file has `include_if_exists` of a file beside it. Seen: that file is not read.
`mode`, on MariaDB: the options file has mode 777, as after a copy from a Windows disk. Seen: the store serves without it.

Expected: the setting holds, or is refused. With `control` it is in a plain options file.

More cases: mode
"""

import os
import sys

from bythebook import Ledger
from lib import CONTROL, SetupFailed, read, verdict, wait_for, write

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
try:
    cluster.deploy_all()
except SetupFailed:
    if all(cluster.units[member]["store"].starts > 3 for member in cluster.members):
        verdict(False, "the stores refuse the file: " + cluster.output(1)[-200:])
    raise
cluster.must("switchover")
level = wait_for(
    "an answer", lambda: cluster.sql("SELECT @@tx_isolation" if CASE == "mode" else "SHOW transaction_isolation")
)[0][0]
cluster.wait_until_healthy()
verdict(level.lower() != "serializable", f"a new session runs at {level}, and status says healthy")
