"""If a value in MariaDB's options file has a space and two dashes, no backup can be restored with the options that it holds.

Steps: set `init_connect` to a statement with a comment. Take a backup, and restore it.
Expected: the restore succeeds.
Seen: `backup create` succeeds, and `restore` and `backup verify` fail with "unknown option '--for the audit'".
With `control` the comment is written in the other style.
It is played on request.
"""

from lib import ACCOUNTS, CONTROL, PORT, WORK, Cluster, verdict

comment = "/* for the audit */" if CONTROL else "-- for the audit"
cluster = Cluster().create("--lease", "3s", members=1, cnf=f"init_connect = 'SET @began = NOW() {comment}'")
cluster.sql(ACCOUNTS)
cluster.backup(f"{WORK}/place")
status, said = Cluster("restored", PORT + 60).restore(f"{WORK}/place")
verdict(status, said[-300:])
