"""A database's comment ends in a blank. A member that restarts reads it back without, and is outvoted and rebuilt."""

import re
import signal

from lib import CONTROL, Cluster, one_line, verdict, wait

cluster = Cluster().create(store__compare_interval="2s")
cluster.ask(f"CREATE DATABASE shop COMMENT 'Orders.{'' if CONTROL else ' '}'")
_, (member, _) = cluster.roles()
cluster.catch_up(member)
cluster.kill(f"m{member}/store", signal.SIGTERM)
cluster.start(member, parts=["store"])
if wait(lambda: cluster.kept(member), 20):
    verdict(True, "after a clean restart: " + re.search("this member is outvoted.*", cluster.output(member)).group())
verified = one_line(cluster.synod("verify"))
verdict("hold the same" not in verified, verified)
