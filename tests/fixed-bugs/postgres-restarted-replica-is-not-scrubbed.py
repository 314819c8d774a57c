"""A replica of an idle PostgreSQL cluster is restarted, and then a page of it is damaged. Its scrub must find that.
In the control the primary makes a checkpoint in between.

With `torn`, the page is one that replay has restored in memory, so the member must keep its rows.

More cases: torn
"""

import signal
import sys
from pathlib import Path

from lib import CONTROL, verdict, wait, wait_for
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", store__scrub_interval="2s", store__compare_interval="0s")
replica, tools = cluster.replicas()[0], cluster.superuser()


def on_the_replica(sql):
    strong = "-c synod.strong_reads=on"
    wait_for("the replica", lambda: cluster.sql(sql, "SELECT 1", member=replica, options=strong, **tools))


def checkpoint():
    cluster.sql("CHECKPOINT", "COMMENT ON TABLE t IS 'later'", **tools)
    on_the_replica("CHECKPOINT")


[(name,)] = cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) id", "SELECT pg_relation_filepath('t')")
checkpoint()
if "torn" in sys.argv:
    cluster.sql("DELETE FROM t WHERE id = 1")
    on_the_replica("SELECT 1")
cluster.kill(f"m{replica}/store", signal.SIGTERM)
cluster.up()
on_the_replica("SELECT 1")
if CONTROL:
    checkpoint()
with open(cluster.file(replica, name), "r+b") as file:
    file.seek(4000)
    file.write(b"junk")
if "torn" in sys.argv:
    is_mended = wait(lambda: b"junk" not in Path(cluster.file(replica, name)).read_bytes(), 30)
    alarm = wait(lambda: cluster.saying("checksum verification failed"), 8)
    verdict(alarm or not is_mended, f"the page is mended: {bool(is_mended)}; alarms: {alarm}")
is_found = wait(lambda: cluster.saying("checksum verification failed"), 30)
verdict(not is_found, "the scrub has found it" if is_found else "no scrub has found it in 15 intervals")
