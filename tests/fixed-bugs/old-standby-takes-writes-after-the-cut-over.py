"""The restart in a PostgreSQL cut-over sets off a failover to the old server's own standby, and both sides take writes.

The old server has a standby, as the manual allows ("list your standbys by name"). Step 3 takes the primary away, so a failover
manager promotes that standby. The closing is in `postgresql.auto.conf`, which does not reach it. The command saw that standby
in `pg_stat_replication`, and neither it nor the manual says anything of it.

Expected: the command refuses or names the standby, or only one side takes writes. The control does not promote it.
"""

import psycopg
from lib import CONTROL, WORK, need, read, succeed, verdict, wait
from moving import OLD_PORT, OldPostgres, as_app, run_all

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
folder, port = f"{old.home}/second", OLD_PORT + 1
source = f"host=127.0.0.1 port={OLD_PORT} user=postgres password=secret application_name=spare"
succeed(old.tool("pg_basebackup", "-d", source, "-D", folder, "-R", "-c", "fast", "--no-sync"))
succeed(old.tool("pg_ctl", "-D", folder, "-l", f"{folder}.log", "-o", f"-p {port}", "start"))
cluster, result = old.lay_out()
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(4), "the members do not follow")
moving = old.begin_cut_over()
if "spare" in (said := read(f"{WORK}/cut-over.out")):
    need(moving.wait(30) and "Now restart" not in said, said)
    succeed(old.tool("pg_ctl", "-D", folder, "stop"))
    need(wait(lambda: not old.sql("SELECT 1 FROM pg_stat_replication WHERE application_name = 'spare'")), "it streams")
    succeed(old.hand_over())
    verdict(False, said)
succeed(old.pg_ctl("stop"))
if not CONTROL:
    succeed(old.tool("pg_ctl", "-D", folder, "promote"))
login = dict(host="127.0.0.1", port=port, user="app", password="secret", dbname="d", autocommit=True)
there = wait(lambda: run_all(lambda: psycopg.connect(**login), ["INSERT INTO payment VALUES (1)", "TABLE payment"]), 0)
succeed(old.restart_as_standby())
status = moving.wait(120)
here = wait(lambda: as_app(cluster, "INSERT INTO payment VALUES (2)", "TABLE payment"), 30)
verdict(there and here, f"the standby has {there} and the cluster {here}; the command has ended with {status}")
