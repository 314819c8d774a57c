"""After step 3 of a PostgreSQL adoption the old server is read-only, and the cluster never takes over. Nothing says why.

The members ask the old server for its last LSN, and drop every error of that query. The cases:

    (none)    the old server has `default_transaction_isolation = serializable`, which a standby refuses
    logins    `pg_hba.conf` lets the members' superuser in for replication, but no longer for the database in the URL
    locale    its databases have a locale that the members' machines lack
    crash     the old server crashes in step 3, beside a transaction with many savepoints, and so admits no session

In each, `pg_stat_replication` shows before step 3 that all three members have caught up.

Expected: the adoption refuses, or the members do not catch up, or the cluster takes writes. The control has none of these.
A cut-over may refuse while the old server still takes writes. After the crash, the operator does as the command says.

More cases: logins, locale, crash
"""

import os
import shutil
import sys

from lib import CONTROL, WORK, need, succeed, verdict, wait, write
from moving import OldPostgres, as_app, last_words

case = "control" if CONTROL else [*sys.argv[3:], "serializable"][0]
if case == "locale":
    os.environ["LOCPATH"] = os.path.dirname(shutil.copytree("/usr/lib/locale/C.utf8", f"{WORK}/locales/xx_XX.UTF-8"))
    old = OldPostgres(initdb=["--locale=xx_XX.UTF-8"])
    tool, path = old.tool, os.environ.pop("LOCPATH")
    old.tool = lambda *words: tool(*words, env={**os.environ, "LOCPATH": path})
else:
    old = OldPostgres(*["default_transaction_isolation = serializable"] * (case == "serializable"))
old.sql("CREATE TABLE t (id int)", user="app")
cluster, (status, said) = old.lay_out()
if status:
    need("cannot be adopted" in said, said)
    verdict(False, said)
if case == "logins":
    write(f"{old.dir}/pg_hba.conf", "host replication,d all 127.0.0.1/32 scram-sha-256\n")
    old.pg_ctl("reload")
old.start_members(cluster)
if not old.has_caught_up():
    need(case in ("logins", "locale"), "the members do not follow")
    verdict(False, "the members do not follow a server that they cannot take over from")
if case == "crash":
    job = old.connect()
    job.execute("BEGIN;" + "SAVEPOINT s; INSERT INTO t VALUES (0);" * 80)
status, said = old.hand_over(*["-t", "15", "-m", "immediate"] * (case == "crash"))
if case == "locale" and status and "too few members are ready" in said:
    old.sql("INSERT INTO t VALUES (1)")
    verdict(len(cluster.saying("could not take over.*locale")) < 3, said)
if case == "crash" and status and "promote it" in old.hand_over()[1]:
    succeed(old.pg_ctl("promote"))
    succeed(old.hand_over())
is_served = wait(lambda: as_app(cluster, "INSERT INTO t VALUES (1) RETURNING id"), 60)
verdict(
    not is_served,
    "the cluster takes writes" if is_served else f"no writes for 60 s; a store says: {last_words(cluster)}",
)
