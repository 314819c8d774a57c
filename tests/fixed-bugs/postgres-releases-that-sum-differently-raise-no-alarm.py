"""A PostgreSQL cluster of 97bbc832 is upgraded member by member, while each member in turn leads the comparison.

Expected: nobody takes the two kinds of sums for different rows, and at the end `synod verify` passes.
It is played on request, and needs the binary of 97bbc832 in OLD_SYNOD.
"""

import os
import signal

from lib import PORT, WORK, command, need, succeed, verdict, wait_for
from pgkit import Pg

os.chmod(WORK, 0o755)
cluster = Pg()
old = lambda *words: command(need(os.environ.get("OLD_SYNOD"), "set OLD_SYNOD"), *words, "--dir", cluster.dir)
layout = ("--engine=postgres", "--database=d", "--lease=3s", "--set=store.compare_interval=1s", *cluster.LOGIN)
succeed(old("up", "--port", PORT, *layout))
cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 1000)")
for member in cluster.members:
    cluster.kill(f"m{member}/store", signal.SIGTERM)
    cluster.start(member, parts=["store"])
    cluster.roles()
    cluster.sql("SELECT 1", member=member, sslmode="verify-full", sslrootcert=f"{cluster.dir}/m1/tls/ca.pem")
    for leader in (member, member + 1) if member < 3 else ():
        cluster.switch_to(leader)
        cluster.roles()
        wait_for("its comparison", lambda: "sum pages differently" in cluster.output(leader) or cluster.gave_up())
        for _, said in (old("verify"), cluster.command("verify")):
            if "sum pages differently" not in said:
                verdict(True, said)
status, said = cluster.command("verify")
verdict(status or cluster.gave_up(), f"{said} {cluster.gave_up()}")
